package coordinator

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A value that is too large to come with its answer is pulled from its agent, a
// window at a time. What has come is kept, so an agent that connects
// again, through any gateway, goes on from there. A window is what the agent
// sends in about windowTime, so its other answers never wait much longer than that.
//
// Until a job is known to be bulky, a vote is held back until its value has come, as
// that may yet fit in the log. From then on votes go ahead: holders.go explains how.

const (
	windowTime                           = 400 * time.Millisecond
	firstWindow, leastWindow, mostWindow = 128 << 10, 16 << 10, 2 << 20

	// receivingBytes bounds the packed values that have been asked for. The gateways hold them.
	receivingBytes = 1 << 30

	// rivalPatience is how long one voter has to bring a value before another is asked too.
	rivalPatience = 3 * time.Second
	// An upload has room for its whole size for claimPatience, and then only for what has come. So slow ones cannot stop the rest.
	claimPatience = 10 * time.Second
	// silencePatience is how long an upload is kept for an agent that sends nothing.
	silencePatience = 5 * time.Minute
	// uploadReview is how often all uploads are looked at.
	uploadReview = 50 * time.Millisecond
)

type uploadState int

const (
	fresh uploadState = iota
	parked
	queued
	receiving
	received
	storing
	ended
)

// An upload is a value that is wanted from one voter.
type upload struct {
	vote     *schema.Vote
	contract *contract.Contract
	state    uploadState
	// counted says that its vote is in the log already. The ledger may then count on it until promiseEnds.
	counted     bool
	promiseEnds time.Duration
	// alone says that it could not be stored together with its neighbours.
	alone bool
	// size is an upper bound until the first piece has come.
	size, have, askedTo uint64
	// claim is the room that is booked for it: a guess until the first piece has come, and then its size.
	claim   uint64
	parcels []keeper.Parcel

	began, asked, heard, retryAt time.Duration
}

func (u *upload) worker() ledger.WorkerID { return ledger.WorkerID(u.vote.Worker) }

func (u *upload) span() reduce.Block { return ledger.SpanOf(u.vote) }

func (u *upload) block() *wire.Block { return wireBlock(u.vote.Job, u.span()) }

// rawBytes bounds the value. A contract's own bound is 64 MiB for each concat, so its worker's word lowers that, and is held to.
func (u *upload) rawBytes() int {
	most := uint64(reduce.MaxEncodedBytes(u.contract, u.span()))
	return int(min(cmp.Or(u.vote.ValueBytes, most), most))
}

type voterKey struct {
	worker ledger.WorkerID
	block  wire.BlockKey
}

type valueKey struct {
	block wire.BlockKey
	hash  contract.Hash
}

func (u *upload) voterKey() voterKey { return voterKey{u.worker(), u.block().Key()} }

func (u *upload) valueKey() valueKey { return valueKey{u.block().Key(), contract.Hash(u.vote.Hash)} }

type uploads struct {
	// all has those that are not parked, oldest first.
	all, parked      []*upload
	leftInRound      int                          // of the parked
	parkedWith       map[ledger.WorkerID]int      // bytes
	withdrawn        map[uint64][]*schema.Subtree // promises, by job
	promisesReviewed time.Duration
	byVoter          map[voterKey]*upload
	// The latest to have started, for each value and for each worker.
	ofValue  map[valueKey]*upload
	ofWorker map[ledger.WorkerID]*upload

	inflow          inflow
	claimedBytes    uint64
	storingBytes    int
	due, storingDue time.Duration
}

func newUploads() uploads {
	return uploads{
		byVoter: map[voterKey]*upload{}, ofValue: map[valueKey]*upload{}, ofWorker: map[ledger.WorkerID]*upload{},
		parkedWith: map[ledger.WorkerID]int{}, withdrawn: map[uint64][]*schema.Subtree{},
	}
}

// uploadFor returns the upload of a vote's value, which is fresh unless its agent has answered before.
func (r *reign) uploadFor(now time.Duration, vote *schema.Vote) *upload {
	u := &upload{vote: vote, contract: r.ledger.Job(vote.Job).Contract(), heard: now}
	if earlier := r.uploads.byVoter[u.voterKey()]; earlier != nil && bytes.Equal(earlier.vote.Hash, vote.Hash) {
		vote.ValueBytes = earlier.vote.ValueBytes // its room is booked by that
		return earlier
	} else if earlier != nil {
		r.endUpload(earlier)
	}
	r.uploads.byVoter[u.voterKey()] = u
	return u
}

// awaitValue holds a vote back until its value has come.
func (r *reign) awaitValue(now time.Duration, vote *schema.Vote) {
	u := r.uploadFor(now, vote)
	vote.Awaited = vote.Awaited || u.vote.Awaited
	if u.vote = vote; u.state == fresh {
		r.enqueue(now, u)
	} else if u.state == receiving {
		r.askForWindow(now, u)
	}
}

func (r *reign) enqueue(now time.Duration, u *upload) {
	u.state, r.uploads.all = queued, append(r.uploads.all, u)
	r.advance(now, u)
}

// advance ends an upload that is not needed any more, or starts it if it may.
func (r *reign) advance(now time.Duration, u *upload) {
	if waitsForPool := u.state > receiving || u.state == queued && r.sessionOf(u.worker()) != nil; u.promiseEnds > 0 && waitsForPool {
		u.promiseEnds = now + promisePatience
	} else if u.promiseEnds > 0 && (now > u.promiseEnds || r.holdsUpTheEnd(now, u)) {
		u.promiseEnds = 0
		r.withdrawPromise(u.vote.Job, u.span())
	}
	switch {
	case u.state == storing || u.state == ended:
	case u.counted && !r.ledger.AwaitsValue(u.vote):
		r.dismiss(u)
	case !r.ledger.NeedsValue(u.vote):
		r.castUpload(u)
	case r.lostParcels(u):
		r.empty(u)
		u.state = queued
	case u.state == queued && !u.counted && r.ledger.Job(u.vote.Job).Bulky():
		u.vote.ValueLater = true
		r.castUpload(u)
	case u.state == receiving && now-u.heard > silencePatience, u.state == queued && now-u.heard > silencePatience && r.sessionOf(u.worker()) == nil:
		r.endUpload(u)
	case u.state == queued && u.counted && !r.mayFetch(u):
		r.park(u)
	case u.state == queued && r.mayStart(now, u):
		u.state, u.began, u.size = receiving, now, uint64(wire.MaxPackedBytes(u.rawBytes()))
		r.uploads.ofValue[u.valueKey()], r.uploads.ofWorker[u.worker()] = u, u
		u.claim = u.size
		if s := r.sealerOf[u.vote.Job]; s != nil && s.packedBytes > 0 {
			u.claim = min(u.size, s.packedBytes)
		}
		r.uploads.claimedBytes += u.claim
		r.rooms.spendable -= min(r.rooms.spendable, u.claim)
		r.askForWindow(now, u)
	}
}

func (r *reign) mayStart(now time.Duration, u *upload) bool {
	rival, other := r.uploads.ofValue[u.valueKey()], r.uploads.ofWorker[u.worker()]
	return r.sessionOf(u.worker()) != nil && r.uploads.claimedBytes < receivingBytes && r.rooms.spendable > 0 &&
		(rival == nil || rival.state == receiving && now-rival.began > rivalPatience) &&
		(other == nil || other.state != receiving || now-other.heard > rivalPatience)
}

func (r *reign) reviewUploads(now time.Duration) {
	all := &r.uploads
	if now < all.due {
		return
	}
	all.due, all.claimedBytes = now+uploadReview, 0
	all.inflow.review(now, len(all.all))
	maps.DeleteFunc(all.ofValue, func(_ valueKey, u *upload) bool { return u.state == ended && now-u.heard > rivalPatience })
	for _, u := range all.all {
		if now-u.began < claimPatience {
			all.claimedBytes += u.claim
		} else {
			all.claimedBytes += u.have
		}
	}
	for _, u := range all.all {
		r.advance(now, u)
	}
	all.all = slices.DeleteFunc(all.all, func(u *upload) bool { return u.state == ended || u.state == parked })
	r.reviewParked(now)
	if now-max(r.began, all.promisesReviewed) > promisePatience {
		all.promisesReviewed = now
		r.withdrawEmptyPromises()
	}
	r.proposeWithdrawals()
}

func (r *reign) askForWindow(now time.Duration, u *upload) {
	s := r.sessionOf(u.worker())
	if s == nil {
		return // it sends its answer again when it is back
	}
	offset := u.have
	u.asked, u.askedTo = now, offset+s.window
	s.link.announce(r.ledger.Job(u.vote.Job))
	frame := s.frame()
	frame.Acks = append(frame.Acks, &wire.Ack{Block: u.block(), Outcome: wire.Ack_OUTCOME_SEND_VALUE, Offset: offset, Length: s.window})
}

func (r *reign) takePiece(now time.Duration, s *session, piece *wire.Piece) {
	u, parcel := r.uploads.byVoter[voterKey{s.worker.ID(), piece.Block.Key()}], s.link.parcelOf(piece)
	if u != nil && u.state == receiving && u.have == 0 && piece.Size <= u.size {
		u.size, u.claim = piece.Size, piece.Size
	}
	switch length := uint64(parcel.Length); {
	case u == nil || u.state != receiving:
	case piece.Size != u.size || length > u.size-min(piece.Offset, u.size):
		// Another release of the agent may pack the value otherwise.
		r.retryUpload(u)
	case piece.Offset > u.have || piece.Offset+length <= u.have: // of a window that was asked for twice
	default:
		r.addParcel(now, s, u, parcel)
		return
	}
	r.dropParcels(parcel)
}

func (r *reign) addParcel(now time.Duration, s *session, u *upload, parcel keeper.Parcel) {
	if last := len(u.parcels) - 1; parcel.Data != nil && last >= 0 && u.parcels[last].Data != nil {
		joined := &u.parcels[last] // or tiny pieces would take far more memory than their bytes
		joined.Data = append(joined.Data, parcel.Data[int(u.have)-parcel.Offset:]...)
		joined.Length = len(joined.Data)
	} else {
		parcel.Data = bytes.Clone(parcel.Data) // so as not to keep the gateway's whole frame
		u.parcels = append(u.parcels, parcel)
	}
	u.have, u.heard = uint64(parcel.Offset+parcel.Length), now
	switch {
	case u.have == u.size:
		u.state = received
		if sealer := r.sealerOf[u.vote.Job]; sealer != nil {
			sealer.packedBytes = max(u.size, sealer.packedBytes-sealer.packedBytes/16)
		}
	case u.have >= u.askedTo:
		const mostGrowth = 4
		scale := min(mostGrowth, float64(windowTime)/float64(now-u.asked+1))
		s.window = max(leastWindow, min(uint64(scale*float64(s.window)), mostWindow))
		r.askForWindow(now, u)
	}
}

// giveUpUpload is for an agent that has given the block back.
func (r *reign) giveUpUpload(s *session, block *wire.Block) {
	if u := r.uploads.byVoter[voterKey{s.worker.ID(), block.Key()}]; u != nil && u.state < received {
		r.endUpload(u)
	}
}

// retryUpload has the voter send its answer again, as if it were new.
func (r *reign) retryUpload(u *upload) {
	r.endUpload(u)
	if s := r.sessionOf(u.worker()); s != nil {
		s.acknowledge(u.block(), wire.Ack_OUTCOME_RETRY)
	}
}

// dismiss tells a holder that its value is not wanted.
func (r *reign) dismiss(u *upload) {
	r.endUpload(u)
	if s := r.sessionOf(u.worker()); s != nil {
		s.acknowledge(u.block(), wire.Ack_OUTCOME_DONE)
	}
}

func (r *reign) endUpload(u *upload) {
	if u.state == parked {
		r.unpark(u)
	}
	if u.counted && u.vote.Value == nil && u.vote.Object == nil {
		r.withdrawPromise(u.vote.Job, u.span())
	}
	r.empty(u)
	u.state = ended
	delete(r.uploads.byVoter, u.voterKey())
}

// empty lets go of what has come of a value, and of its turn.
func (r *reign) empty(u *upload) {
	r.dropParcels(u.parcels...)
	u.size, u.claim, u.have, u.parcels = 0, 0, 0, nil
	if r.uploads.ofValue[u.valueKey()] == u {
		delete(r.uploads.ofValue, u.valueKey())
	}
	if r.uploads.ofWorker[u.worker()] == u {
		delete(r.uploads.ofWorker, u.worker())
	}
}

func (r *reign) castUpload(u *upload) {
	if r.endUpload(u); u.vote.Value != nil || u.vote.Object != nil {
		u.heard, r.uploads.ofValue[u.valueKey()] = r.config.Uptime(), u // rivals wait while its vote commits
	}
	if now := r.config.Uptime(); u.vote.Value != nil && r.batchValue(now, u.vote, u.vote.Value.Data) {
		u.vote.Value = nil
	} else {
		r.cast(now, u.vote)
	}
}

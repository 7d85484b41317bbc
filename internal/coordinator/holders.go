package coordinator

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A vote on a large value is counted without that value. The voter whose vote decides a block
// becomes its holder: it gets no final Ack, and so keeps the value until the ledger wants it no more.
// The value is parked until gather.go has it fetched, and uploads.go and storing.go then take it to the disks.
//
// The ledger notes that the value is promised, and asks for no other run. If the holder
// leaves or is too slow, the leader withdraws the promise, and anybody runs the block again.

const (
	// promisePatience is how long a holder may be silent, or take to send a value, before another is asked to run the block.
	promisePatience = 15 * time.Second
	// shortPatience is how long a silent holder's neighbours wait for it, and so does a job that has next to nothing else left.
	shortPatience = 3 * time.Second
	// awayPatience is how long what has come of a value is kept for a holder that is away or silent.
	awayPatience = 5 * time.Minute
	// holderReview is how often those times are looked at.
	holderReview = 250 * time.Millisecond
)

// A place names a block by where it starts, or will start once it is cut.
type place struct{ job, start uint64 }

// A heldValue is one voter's copy of a value that has won its block.
type heldValue struct {
	vote   *schema.Vote
	job    *ledger.Job
	holder *holder
	// promised says that the ledger may count on it. One that is too slow for that is still taken if it comes first.
	promised bool
	// scheduled says that it waits for its group, or is due.
	scheduled bool
	// counted says that its job has been given the room for countedBytes of rows or files.
	counted      bool
	countedBytes uint64
	// since is when it was last promised.
	since time.Duration
	// sizeDoubts counts the runs that were asked for to confirm its size.
	sizeDoubts int
	// standbyEnd is set once it has lost a trial against its rivals.
	standbyEnd time.Duration
	// gathering is nil while it is parked.
	gathering *gathering
	upload
}

func (v *heldValue) span() reduce.Block { return ledger.SpanOf(v.vote) }
func (v *heldValue) place() place       { return place{v.vote.Job, v.vote.Start} }
func (v *heldValue) block() *wire.Block { return wireBlock(v.vote.Job, v.span()) }

func (v *heldValue) mostPackedBytes() uint64 {
	if v.job.KeepsFiles() {
		return wire.MaxCargoBytes(v.job.Contract(), v.span().Size(), int(v.vote.ValueBytes))
	}
	return uint64(wire.MaxPackedBytes(int(v.vote.ValueBytes)))
}

// mostBytesOf bounds an answer's value. A contract's own bound is 64 MiB for each concat, so its worker's word lowers that, and is held to.
func mostBytesOf(j *ledger.Job, answer *wire.Answer) uint64 {
	most := uint64(reduce.MaxEncodedBytes(j.Contract(), poolSpan(answer.GetLease().GetBlock())))
	return min(cmp.Or(answer.ValueBytes, uint64(len(answer.Value)), most), most)
}

// A holder is a worker that holds values, or has done so.
type holder struct {
	worker ledger.WorkerID
	values []*heldValue
	bytes  uint64
	// asked are those that it has yet to send, in order. It has had some since busySince, and began on the first at began.
	asked            []*heldValue
	busySince, began time.Duration
	// heard is when it last sent a piece, or was attached with nothing to send.
	heard time.Duration
	// windowTakes is how long its next window should take, at the speed of its last.
	windowTakes time.Duration
}

// A valueFetcher knows which agents hold which values, and when to ask for them.
type valueFetcher struct {
	*tenure
	sessionTable
	sealing
	held     holdings
	fetching fetching
}

// holdings are all that the leader knows of held values.
type holdings struct {
	holders []*holder // by worker id
	// copies has those of each block, oldest first. Only a block with more votes than it needed has several.
	copies                map[place][]*heldValue
	withdrawn             map[uint64][]*schema.Subtree // promises, by job
	due, promisesReviewed time.Duration
	// lastPromisesReviewed says that this leader has had its early look at the jobs that are nearly done.
	lastPromisesReviewed bool
}

func newHoldings() holdings {
	return holdings{copies: map[place][]*heldValue{}, withdrawn: map[uint64][]*schema.Subtree{}}
}

func (r *valueFetcher) holderOf(worker ledger.WorkerID) *holder {
	if int(worker) >= len(r.held.holders) {
		return nil
	}
	return r.held.holders[worker]
}

// heldBy returns a worker's copy of a block's value, or nil.
func (r *valueFetcher) heldBy(worker ledger.WorkerID, at place) *heldValue {
	for _, v := range r.held.copies[at] {
		if v.holder.worker == worker {
			return v
		}
	}
	return nil
}

// bestCopy returns the one of a block's value that is to be fetched, or nil.
func (r *valueFetcher) bestCopy(at place) *heldValue {
	copies := r.held.copies[at]
	if len(copies) == 0 {
		return nil
	}
	return copies[max(0, slices.IndexFunc(copies, func(v *heldValue) bool { return v.promised }))]
}

// followValues acts on a command that the ledger has applied.
func (r *valueFetcher) followValues(outcome ledger.Outcome) {
	for _, vote := range outcome.Votes {
		if vote.ValueLater && r.ledger.AwaitsValue(vote) {
			r.hold(vote)
		}
	}
	if len(r.held.copies) == 0 {
		return
	}
	for _, block := range outcome.Reviewed {
		at := place{block.Job.ID(), block.Span.Start}
		for _, v := range slices.Backward(r.held.copies[at]) {
			if !r.ledger.AwaitsValue(v.vote) {
				r.letGo(v, wire.Ack_OUTCOME_DONE)
			}
		}
		r.wake(at)
	}
}

// hold makes a vote's worker a holder, unless it has only answered again.
func (r *valueFetcher) hold(vote *schema.Vote) {
	worker, at, all := ledger.WorkerID(vote.Worker), place{vote.Job, vote.Start}, &r.held
	if v := r.heldBy(worker, at); v != nil {
		if !v.promised && vote.Awaited { // the ledger may take that for a new promise
			r.renewPromise(v)
		}
		return
	}
	if r.holderOf(worker) == nil {
		all.holders = append(all.holders, make([]*holder, max(0, int(worker)+1-len(all.holders)))...)
		all.holders[worker] = &holder{worker: worker}
	}
	h := all.holders[worker]
	if len(h.values) == 0 {
		h.heard = r.config.Uptime()
	}
	v := &heldValue{vote: vote.CloneVT(), job: r.ledger.Job(vote.Job), holder: h, promised: true, since: r.config.Uptime()}
	v.vote.ValueLater, v.vote.Awaited = false, false // for when it is cast again, with the value
	v.vote.Value, v.vote.Batch = nil, 0
	h.values, h.bytes, all.copies[at] = append(h.values, v), h.bytes+vote.ValueBytes, append(all.copies[at], v)
	r.fetching.inflow.shards += v.span().Size()
	r.schedule(v)
}

// renewPromise repeats the last request only if it seems lost. On a slow link, a window that came twice would halve the speed.
func (r *valueFetcher) renewPromise(v *heldValue) {
	h, now := v.holder, r.config.Uptime()
	v.promised, v.since, h.began = true, now, now
	if sending := h.sending(); sending != nil && now-max(h.heard, sending.askedAt) > promisePatience {
		h.heard = now
		r.askForWindow(now, h)
	}
}

// letGo forgets a value, and tells its holder to do so too, or to send its answer again.
func (r *valueFetcher) letGo(v *heldValue, outcome wire.Ack_Outcome) {
	h, copies := v.holder, r.held.copies
	if s := r.sessionOf(h.worker); s != nil {
		s.acknowledge(v.block(), outcome)
	}
	r.park(v)
	r.uncountRows(v)
	h.values, h.bytes = without(h.values, v), h.bytes-v.vote.ValueBytes
	copies[v.place()] = without(copies[v.place()], v)
	if len(copies[v.place()]) == 0 {
		delete(copies, v.place())
	}
	v.promised = false
	r.withdrawPromise(v.job, v.span())
}

// giveUpValue is for an agent that has given a block back.
func (r *valueFetcher) giveUpValue(s *session, block *wire.Block) {
	if v := r.heldBy(s.worker.ID(), place{block.GetJob(), block.GetStart()}); v != nil && !v.whole() {
		r.letGo(v, wire.Ack_OUTCOME_DONE)
	}
}

func (r *valueFetcher) reviewHolders(now time.Duration) {
	all := &r.held
	if now >= all.due {
		all.due = now + holderReview
		regroup := r.reviewFetching(now)
		for _, h := range all.holders {
			if h != nil && len(h.values) > 0 {
				r.unclog(now, h)
				r.reviewHolder(now, h, regroup)
			}
		}
	}
	switch {
	case now-max(r.began, all.promisesReviewed) > promisePatience:
		all.promisesReviewed = now
		r.reviewPromises(false)
	case now-r.began > shortPatience && !all.lastPromisesReviewed:
		all.lastPromisesReviewed = true
		r.reviewPromises(true)
	}
	r.proposeWithdrawals()
}

// reviewPromises finds those that were made to an earlier leader, by holders who have not come back.
func (r *valueFetcher) reviewPromises(onlyLast bool) {
	for _, j := range r.ledger.OpenJobs() {
		spans, shards := slices.Collect(j.Promises()), uint64(0)
		for _, span := range spans {
			shards += span.Size()
		}
		if onlyLast && !hasLittleLeftBut(j, shards) {
			continue
		}
		for _, span := range spans {
			r.withdrawPromise(j, span)
		}
	}
}

func (r *valueFetcher) reviewHolder(now time.Duration, h *holder, regroup bool) {
	attached, sending := r.sessionOf(h.worker) != nil, h.sending()
	if attached && sending == nil {
		h.heard = now
	}
	silence, took := now-h.heard, now-h.began
	isLate := sending != nil && took > promisePatience+sending.timeForFiles()
	overdue, stalled := silence-2*h.windowTakes, h.stalled(now)
	for _, v := range slices.Backward(h.values) {
		others := r.rivalsOf(now, v)
		switch {
		case !v.job.Open(), !v.whole() && silence > awayPatience, v.hasStoodByEnough(now, others):
			r.letGo(v, wire.Ack_OUTCOME_DONE)
			continue
		case r.lostParcels(v) && !v.gathering.storing, stalled && v != sending && !v.whole():
			r.park(v)
		case stalled && v == sending:
			r.separate(v)
		}
		if v == sending && v.gathering != nil {
			r.judgeTrial(now, v, others)
		}
		late := v == sending && took > others.stretch(promisePatience)+v.timeForFiles() || sending != nil && took > awayPatience
		silent := overdue > others.stretch(promisePatience) || overdue > others.stretch(shortPatience) && h.holdsUp(v.job)
		unsent := !v.whole() && !r.standsBy(now, v)
		inLine := unsent && isLate && v != sending
		if v.promised && (unsent && (late || silent) || r.hasWaitedLong(now, v, inLine)) {
			v.promised = false
			r.withdrawPromise(v.job, v.span())
		}
		if v.gathering != nil {
			r.fetching.claimedBytes += r.claimOf(v)
		} else if regroup || !v.scheduled {
			r.schedule(v)
		}
	}
}

// stalled reports whether the holder is silent when it should send, or has long been behind.
func (h *holder) stalled(now time.Duration) bool {
	return h.sending() != nil && (now-h.heard > shortPatience || now-h.busySince > promisePatience)
}

// holdsUp reports whether a job has little other use for the fleet than to run this holder's blocks again.
func (h *holder) holdsUp(j *ledger.Job) bool {
	return hasLittleLeftBut(j, uint64(len(h.values)))
}

func hasLittleLeftBut(j *ledger.Job, shards uint64) bool {
	const lastOneIn = 50
	return j.Unsettled() <= j.Contract().Shards/lastOneIn+shards
}

// withdrawPromise has a block run again, if the ledger counts on a holder and none is left to count on.
func (r *valueFetcher) withdrawPromise(j *ledger.Job, span reduce.Block) {
	if v := r.bestCopy(place{j.ID(), span.Start}); (v == nil || !v.promised) && j.Open() && j.Block(span).Promised() {
		r.held.withdrawn[j.ID()] = append(r.held.withdrawn[j.ID()], subtreeOf(span))
	}
}

func (r *valueFetcher) proposeWithdrawals() {
	for _, job := range slices.Sorted(maps.Keys(r.held.withdrawn)) {
		for pieces := range slices.Chunk(r.held.withdrawn[job], lostPerEntry) {
			r.Propose(&schema.Command{Op: &schema.Command_Lose{Lose: &schema.Lose{Job: job, Pieces: pieces}}}, nil)
		}
	}
	clear(r.held.withdrawn)
}

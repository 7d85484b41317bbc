package coordinator

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/room"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// In a job that keeps files, the voter who decides a block holds its cargo as it would a large value, and is
// asked for it at once. Cargoes then wait with their gateways until they are worth an object. A keeper checks
// each against the hash that was voted for, and puts their files in one crate.

const (
	// A load is crated once it has crateBytes or crateBlocks, or crateValues large values that each need an object too.
	crateBytes, crateBlocks, crateValues = 16 << 20, 4096, 128
	// It waits for one part in crateWaitShare of the time that its job has been sending files, within these bounds.
	// So a job that trickles makes few crates, and what counts as accepted is never far behind.
	crateWaitShare                      = 50
	shortestCrateWait, longestCrateWait = 100 * time.Millisecond, time.Minute
	// It does not wait if it has one part in lastCrateShare of all that its job lacks, so that the last crate is a small one.
	lastCrateShare = 8
	// The cargoes of waiting jobs may have one part in waitingDiskShare of an agent's disk. At twice that, it starts no block that keeps files.
	waitingDiskShare = 8
	// lossReview is how often the leader looks for crates that no disk has.
	lossReview = 2 * time.Second
)

// A load is the cargoes of one job that have come to one gateway, and are not yet with a keeper. So none waits for another gateway's link.
type load struct {
	job     *ledger.Job
	gateway uint64
	// began is when the job's first cargo came, and since when the first of these did.
	began, since  time.Duration
	cargoes       []*gathering // each of one value
	bytes, shards uint64
	values        int
	// pressing says that one of them should not wait.
	pressing bool
}

// crating is what a leader knows of the files that are on their way.
type crating struct {
	loads       []*load
	lossesDue   time.Duration
	lossesAsked int
	// questioned has, for each mender that seems needless, the crates that must first be read well.
	questioned map[uint64][]objects.Name
}

// timeForFiles is how much longer than a value a cargo may take, for what has come of it. Another volunteer's link may be no faster.
func (v *heldValue) timeForFiles() time.Duration {
	const slowestBytesPerSecond = 64 << 10
	if !v.job.KeepsFiles() {
		return 0
	}
	return time.Duration(v.have/slowestBytesPerSecond) * time.Second
}

// unclog has an agent drop those cargoes of waiting jobs that may keep it from starting other jobs' blocks. Their votes stay, so each costs one run.
// A job that is short of room stores its files in order, so its later cargoes could keep out its own first blocks.
func (r *valueFetcher) unclog(now time.Duration, h *holder) {
	var mayTake uint64
	for _, v := range slices.Backward(h.values) {
		if v.counted || now-v.since <= shortPatience || !v.job.Open() || !v.job.KeepsFiles() {
			continue
		}
		if s := r.sealerOf[v.vote.Job]; s == nil || !s.Paused && s.Waits == room.Nothing && (s.Pressure < room.Used || v.scheduled) {
			continue
		}
		mayTake += v.mostPackedBytes()
		if offer, attached := r.dispatcher.Offer(h.worker); attached && mayTake > offer.DiskBytes/waitingDiskShare {
			r.letGo(v, wire.Ack_OUTCOME_DONE)
		}
	}
}

// mayBeClogged reports whether an agent's cargoes may keep it from starting more blocks.
func (r *valueFetcher) mayBeClogged(h *holder) bool {
	var held uint64
	for _, v := range h.values {
		held += v.size
	}
	offer, attached := r.dispatcher.Offer(h.worker)
	return attached && held > offer.DiskBytes/waitingDiskShare
}

// addToLoad takes a cargo that has come, unless its load waits for a gateway's turn. It returns a chore if the load is now full.
func (r *valueFetcher) addToLoad(now time.Duration, g *gathering) (chores []*Chore, taken bool) {
	v, all := g.values[0], &r.fetching.crating
	gateway := v.parcels[0].Gateway
	at := slices.IndexFunc(all.loads, func(l *load) bool { return l.job == v.job && l.gateway == gateway })
	if at < 0 {
		at, all.loads = len(all.loads), append(all.loads, &load{job: v.job, gateway: gateway, began: now})
	}
	l := all.loads[at]
	if l.isFull() {
		return nil, false
	} else if len(l.cargoes) == 0 {
		l.since = now
	}
	shards := v.span().Size()
	l.cargoes, l.shards = append(l.cargoes, g), l.shards+shards
	l.bytes += v.size + shards*uint64(len(v.job.Contract().Outputs))*keeper.RowBytes
	l.pressing = l.pressing || g.retryAt != 0 || len(v.holder.values) >= wire.MaxHeld/4 || r.mayBeClogged(v.holder)
	if r.ledger.NeedsValue(v.vote) {
		l.values++
	}
	if l.isFull() && r.mayShip(l.cargoes...) {
		chores = r.crate(l)
	}
	return chores, true
}

func (l *load) isFull() bool {
	return l.bytes >= crateBytes || len(l.cargoes) >= crateBlocks || l.values >= crateValues
}

// cratingChores are for the loads that have waited long enough.
func (r *valueFetcher) cratingChores() (chores []*Chore) {
	now, all := r.config.Uptime(), &r.fetching.crating
	all.loads = slices.DeleteFunc(all.loads, func(l *load) bool {
		return !l.job.Open() || len(l.cargoes) == 0 && !l.job.Running()
	})
	var waiting uint64
	for _, l := range all.loads {
		j, wait := l.job, min(max((now-l.began)/crateWaitShare, shortestCrateWait), longestCrateWait)
		if waiting += l.bytes; l.pressing || j.Settings().Paused || j.FailsAt() < j.Contract().Shards || waiting > fetchedBytes/2 {
			wait = shortestCrateWait
		}
		isDue := l.isFull() || now-l.since >= wait || l.shards*lastCrateShare >= j.Unsettled()
		if len(l.cargoes) > 0 && isDue && r.keepers.chores < mostChores && r.mayShip(l.cargoes...) {
			chores = append(chores, r.crate(l)...)
		}
	}
	r.reviewLostCrates(now)
	return chores
}

// crate empties a load. It returns one chore, or none if all of its cargoes have gone meanwhile.
func (r *valueFetcher) crate(l *load) []*Chore {
	j := l.job
	cargoes := slices.DeleteFunc(l.cargoes, func(g *gathering) bool { return g.values[0].gathering != g || r.lostParcels(g.values[0]) })
	if *l = (load{job: j, gateway: l.gateway, began: l.began}); len(cargoes) == 0 {
		return nil
	}
	slices.SortStableFunc(cargoes, func(a, b *gathering) int { return cmp.Compare(a.span.Start, b.span.Start) })
	plan, bytes := keeper.Plan{Plan: ledger.Plan{Span: cargoes[0].span}}, uint64(0)
	for _, g := range cargoes {
		v := g.values[0]
		plan.Pieces = append(plan.Pieces, ledger.Piece{Span: v.span(), Hash: contract.Hash(v.vote.Hash)})
		plan.Sent = append(plan.Sent, keeper.Sent{Parcels: v.parcels, PackedBytes: int(v.size), RawBytes: int(v.vote.ValueBytes), ValueWanted: r.ledger.NeedsValue(v.vote)})
		g.storing, bytes = true, bytes+v.size
	}
	r.fetching.storingBytes += bytes
	return []*Chore{r.newChore(j, keeper.Crate, []keeper.Plan{plan}, func(agreed []keeper.Agreed) {
		r.fetching.storingBytes -= bytes
		r.rooms.spentBytes += agreed[0].Object.GetSize()
		r.proposeCrate(j, cargoes, agreed[0].Outcome)
	})}
}

func (r *valueFetcher) proposeCrate(j *ledger.Job, cargoes []*gathering, made keeper.Outcome) {
	if err := made.Err(); err != nil {
		for _, g := range cargoes {
			// One gateway that has gone must not cost the others' voters their cargoes.
			if errors.Is(err, keeper.ErrNotShipped) && g.retryAt == 0 && g.values[0].gathering == g {
				r.regather(g.span, g.values, r.config.Uptime())
			} else {
				r.finishStoring(g, err)
			}
		}
		return
	}
	add, votes := &schema.AddCrate{Job: j.ID(), Object: made.Object}, &schema.Votes{}
	var sound []*gathering
	for i, g := range cargoes {
		if err := made.Cargoes[i].Err(); err != nil {
			r.finishStoring(g, err)
			continue
		}
		vote, block := g.values[0].vote.CloneVT(), subtreeOf(g.span)
		block.Hash, vote.Object = vote.Hash, made.Cargoes[i].Object
		if sound, add.Blocks = append(sound, g), append(add.Blocks, block); vote.Object != nil {
			votes.Votes = append(votes.Votes, vote)
		}
	}
	if sound == nil {
		return
	}
	for _, g := range sound {
		r.sealerOf[j.ID()].noteSoundCargo(g.values[0], made.Object.Size/uint64(len(sound)))
	}
	add.Word = made.CrateWord[:]
	r.noteStoring(j.ID(), nil)
	if len(votes.Votes) > 0 {
		r.Propose(&schema.Command{Op: &schema.Command_Votes{Votes: votes}}, nil)
	}
	r.proposeAgreed(j, &schema.Command{Op: &schema.Command_AddCrate{AddCrate: add}}, func() {
		for _, g := range sound {
			r.finishStoring(g, nil)
		}
	})
}

// dismissNeedlessMenders is for files that have come back, as when a bucket has denied them for a moment. Their readers would wait for the mender.
// That none is known to be missing is not enough, since an earlier leader may have met the damage.
func (r *valueFetcher) dismissNeedlessMenders() {
	isMissing := func(object *schema.Object) bool { return r.config.Inventory.IsMissing(nameOf(object)) }
	earlier := r.fetching.crating.questioned
	r.fetching.crating.questioned = map[uint64][]objects.Name{}
	for _, mender := range r.ledger.NeedlessMenders(r.dispatcher.JobsLackingFiles(), isMissing) {
		crates, wereQuestioned := earlier[mender.ID()]
		if !wereQuestioned {
			for _, crate := range r.ledger.CratesToRemake(mender) {
				crates = append(crates, nameOf(crate))
			}
			r.config.Inventory.Question(crates...)
		}
		r.fetching.crating.questioned[mender.ID()] = crates
		if slices.ContainsFunc(crates, r.config.Inventory.InQuestion) {
			continue
		}
		r.fetching.crating.lossesAsked++
		r.Propose(&schema.Command{Op: &schema.Command_Cancel{Cancel: mender.ID()}}, func(ledger.Outcome) {}) // it may have ended
		r.Propose(&schema.Command{Op: &schema.Command_Delete{Delete: mender.ID()}}, func(ledger.Outcome) { r.fetching.crating.lossesAsked-- })
	}
}

// reviewLostCrates has the files made again that no disk has any more.
func (r *valueFetcher) reviewLostCrates(now time.Duration) {
	all, inventory := &r.fetching.crating, r.config.Inventory
	if now < all.lossesDue || all.lossesAsked > 0 {
		return
	}
	all.lossesDue = now + lossReview
	if inventory != nil {
		r.dismissNeedlessMenders()
	}
	losses := r.ledger.SourcesWithDroppedFiles(r.dispatcher.JobsLackingFiles())
	if inventory != nil && inventory.Counts().Lost > 0 {
		losses = append(losses, r.ledger.JobsLackingCrates(func(object *schema.Object) bool { return inventory.IsLost(nameOf(object)) })...)
	}
	for _, loss := range losses {
		id := r.randomBytes()
		loss.NewId = binary.BigEndian.Uint64(id[:])
		all.lossesAsked++
		r.Propose(&schema.Command{Op: &schema.Command_LoseCrates{LoseCrates: loss}}, func(outcome ledger.Outcome) {
			if all.lossesAsked--; outcome.Err == nil {
				r.config.Logger.Error("kept files are lost, so they are made again", "job", ledger.JobName(loss.Job), "crates", len(loss.Crates))
			}
		})
	}
}

package coordinator

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/room"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A value in the log is written at least twice by every coordinator, and is part of every snapshot.
// That is the quickest way for a few, and ruinous for millions. So once a job has logged some, the
// leader holds back each vote that brings a small value, until that is on a majority of disks in a
// batch. If a batch cannot be put, its values go through the log after all.
//
// Many jobs at once each fill their batches slowly, though together they bring more than the log can take.
// So while the pool is busy, batches start sooner in a job, and wait for as long as they are likely to need.

// Batching has the limits for that.
type Batching struct {
	// A job's values are batched once it has stored AfterBytes, and if a batch then gets LeastBytes.
	AfterBytes, LeastBytes int
	// The pool is busy while over BusyBytes of small values come in a second. With zero it never is.
	BusyBytes int
	// SkipsPages leaves out a value that is a whole page's, since its fold would put it in the log anyway.
	// Simulators leave it unset, so that their small jobs have batches.
	SkipsPages bool
}

// DefaultBatching returns the limits of every real pool.
func DefaultBatching() Batching {
	return Batching{AfterBytes: 8 << 20, LeastBytes: 32 << 10, BusyBytes: 2 << 20, SkipsPages: true}
}

const (
	// A batch is put when it has batchBytes, or has waited for one part in batchWaitShare of a shard's time, or for batchWait.
	batchBytes     = 2 << 20
	batchWaitShare = 50
	batchWait      = 250 * time.Millisecond
	// One that is still too small to be worth a file waits up to smallWaits times as long.
	smallWaits = 4
	// In a busy pool, a job is batched once it has stored busyAfter batches' worth. The batches wait so that the
	// pool has about busyPerSecond, and up to busyWait to be worth a file, or for a keeper.
	busyAfter, busyPerSecond, busyWait = 8, 250, time.Second
	// waitingBytes bounds the values of all batches that are not yet put. The log has its own way to slow an overload.
	waitingBytes = 64 << 20
)

type batch struct {
	job         *ledger.Job
	votes       []batched
	bytes       int
	since, wait time.Duration
}

type batched struct {
	*schema.Vote
	value []byte
}

type batches struct {
	filling []*batch
	bytes   int // of those, and of those being put
	// came has the bytes of all small values in this second and the last.
	came   [2]int
	second time.Duration
}

// isBusy first counts in a value that has come.
func (all *batches) isBusy(now time.Duration, bytes int, limits Batching) bool {
	switch second := now.Truncate(time.Second); second - all.second {
	case 0:
	case time.Second:
		all.came, all.second = [2]int{0, all.came[0]}, second
	default:
		all.came, all.second = [2]int{}, second
	}
	all.came[0] += bytes
	return limits.BusyBytes > 0 && max(all.came[0], all.came[1]) > limits.BusyBytes
}

// batchValue reports whether it has taken the vote, to cast it later.
func (r *ballotBox) batchValue(now time.Duration, vote *schema.Vote, value []byte) bool {
	j, all := r.ledger.Job(vote.Job), &r.batches
	after := r.config.Batching.AfterBytes
	if all.isBusy(now, len(value), r.config.Batching) {
		after = min(after, busyAfter*r.config.Batching.LeastBytes)
	}
	if after == 0 || j.ValueBytes() < uint64(after) || all.bytes >= waitingBytes {
		return false
	}
	if r.config.Batching.SkipsPages && r.ledger.GoesInPage(j, vote, uint64(len(value))) {
		return false
	}
	if s := r.sealerOf[vote.Job]; s != nil && s.Pressure >= room.Scarce {
		return false // a value in the log gives its room back as soon as it is merged
	}
	at := slices.IndexFunc(all.filling, func(b *batch) bool { return b.job == j && b.bytes < batchBytes })
	if at < 0 {
		wait := min(batchWait, time.Duration(j.ShardSeconds()*float64(time.Second)/batchWaitShare))
		at, all.filling = len(all.filling), append(all.filling, &batch{job: j, since: now, wait: wait})
	}
	b := all.filling[at]
	b.votes = append(b.votes, batched{vote, value})
	b.bytes, all.bytes = b.bytes+len(value), all.bytes+len(value)
	return true
}

func (r *ballotBox) batchingChores() (chores []*Chore) {
	now, least := r.config.Uptime(), r.config.Batching.LeastBytes
	isBusy := r.batches.isBusy(now, 0, r.config.Batching)
	crowdWait := min(time.Duration(len(r.batches.filling))*time.Second/busyPerSecond, batchWait)
	r.batches.filling = slices.DeleteFunc(r.batches.filling, func(b *batch) bool {
		small, age, lacksKeeper := b.bytes < least, now-b.since, r.keepers.chores >= mostChores
		willFill := time.Duration(b.bytes)*busyWait >= time.Duration(least)*age
		switch {
		case age < b.wait && b.bytes < batchBytes, small && age < min(smallWaits*b.wait, batchWait):
			return false
		case isBusy && b.job.Open() && age < busyWait && willFill && (small || lacksKeeper || age < crowdWait && b.bytes < batchBytes):
			return false
		case small || !b.job.Open() || lacksKeeper:
			r.castBatch(b, nil, nil)
		default:
			chores = append(chores, r.batchingChore(b))
		}
		return true
	})
	return chores
}

// batchingChore puts the values in the order of their shards, so that one read gets those of neighbouring pages.
func (r *ballotBox) batchingChore(b *batch) *Chore {
	slices.SortStableFunc(b.votes, func(a, b batched) int { return cmp.Compare(a.Start, b.Start) })
	values := make([][]byte, len(b.votes))
	for i, vote := range b.votes {
		values[i] = vote.value
	}
	return r.newChore(b.job, keeper.Batch, []keeper.Plan{{Values: values}}, func(agreed []keeper.Agreed) {
		r.castBatch(b, agreed[0].Object, agreed[0].Err())
	})
}

// castBatch casts a batch's votes. Without an object, each brings its own value, or leaves it with its voter if the disks were too full.
func (r *ballotBox) castBatch(b *batch, object *schema.Object, err error) {
	r.batches.bytes -= b.bytes
	if object != nil {
		r.Propose(&schema.Command{Op: &schema.Command_AddBatch{AddBatch: &schema.AddBatch{Job: b.job.ID(), Object: object}}}, nil)
	}
	now, offset := r.config.Uptime(), uint32(0)
	for _, vote := range b.votes {
		switch {
		case object != nil:
			vote.Batch, vote.Offset, vote.Length = ledger.BatchID(object), offset, uint32(len(vote.value))
			offset += vote.Length
		case errors.Is(err, objects.ErrFull) && len(vote.value) >= fileBytes:
			vote.ValueLater, vote.ValueBytes = true, uint64(len(vote.value))
		default:
			r.logValue(vote.Vote, vote.value)
		}
		r.cast(now, vote.Vote)
	}
	r.proposeVotes()
}

// logValue has a vote bring its value.
func (t *tenure) logValue(vote *schema.Vote, value []byte) {
	key := ledger.ValueKey(t.ledger.Job(vote.Job).ValueSerial(), vote.Start, contract.Hash(vote.Hash))
	vote.Value = t.proposeParts(vote.Job, key, value)
}

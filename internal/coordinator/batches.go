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

// Batching has the limits for that.
type Batching struct {
	// A job's values are batched once it has stored AfterBytes, and if a batch then gets LeastBytes.
	AfterBytes, LeastBytes int
	// SkipsPages leaves out a value that is a whole page's, since its fold would put it in the log anyway.
	// Simulators leave it unset, so that their small jobs have batches.
	SkipsPages bool
}

// DefaultBatching returns the limits of every real pool.
func DefaultBatching() Batching {
	return Batching{AfterBytes: 8 << 20, LeastBytes: 32 << 10, SkipsPages: true}
}

const (
	// A batch is put when it has batchBytes, or has waited for one part in batchWaitShare of a shard's time, or for batchWait.
	batchBytes     = 2 << 20
	batchWaitShare = 50
	batchWait      = 250 * time.Millisecond
	// One that is still too small to be worth a file waits up to smallWaits times as long.
	smallWaits = 4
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
}

// batchValue reports whether it has taken the vote, to cast it later.
func (r *ballotBox) batchValue(now time.Duration, vote *schema.Vote, value []byte) bool {
	j, all := r.ledger.Job(vote.Job), &r.batches
	if after := r.config.Batching.AfterBytes; after == 0 || j.ValueBytes() < uint64(after) || all.bytes >= waitingBytes {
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
	now := r.config.Uptime()
	r.batches.filling = slices.DeleteFunc(r.batches.filling, func(b *batch) bool {
		switch small, age := b.bytes < r.config.Batching.LeastBytes, now-b.since; {
		case age < b.wait && b.bytes < batchBytes, small && age < min(smallWaits*b.wait, batchWait):
			return false
		case small || !b.job.Open() || r.keepers.chores >= mostChores:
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

package coordinator

import (
	"math"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// workWith is [rig.work] with a number for each session and block.
func (r *rig) workWith(number func(session uint64, block *wire.Block) float64, sessions ...uint64) {
	const ticks = 1000
	for range ticks {
		for _, session := range sessions {
			for _, lease := range r.inbox(session).Leases {
				r.reply(session, r.answer(lease, number(session, lease.Block)))
			}
		}
		r.tick()
	}
}

func TestLoneLiarCannotFailAScreeningJobByOverflow(t *testing.T) {
	const shards, liesFrom = 200, 180
	// A spot check would catch the liar before its values could overflow.
	r := newRig(t, shards, 1, func(rules *ledger.Rules) { rules.SpotCheckEvery = math.MaxUint64 })
	r.job().Order().Assurance, r.job().Order().MaxBlock = schema.Assurance_ASSURANCE_SCREENING, 1
	r.join(1, 2, 3, 4, 5)
	r.workWith(func(session uint64, block *wire.Block) float64 {
		if session == 1 && block.Start >= liesFrom {
			return math.MaxFloat64
		}
		return 1
	}, 1, 2, 3, 4, 5)
	if j := r.job(); j.State() != schema.State_STATE_SEALED || len(r.core.Ledger().Worker(1).Verdicts()) == 0 {
		t.Fatalf("the job is %v, with the failure %q", j.State(), j.Failure().GetText())
	}
}

func TestOverflowOfVoidVotesWaitsForTheirRecheck(t *testing.T) {
	r := newRig(t, 2, 1)
	r.join(1, 2, 3)
	for r.job().Accepted() < 2 {
		for session := uint64(1); session <= 3; session++ {
			for _, lease := range r.inbox(session).Leases {
				r.reply(session, r.answer(lease, math.MaxFloat64))
			}
			r.commit()
		}
		r.now += TickInterval
		r.core.Tick()
	}
	for worker := uint32(1); worker <= 3; worker++ {
		r.do(&schema.Command{Op: &schema.Command_Ban{Ban: &schema.Ban{Worker: worker, Banned: true}}})
	}
	r.work(0)
	r.join(4, 5, 6)
	r.work(1, 4, 5, 6)
	if j := r.job(); j.State() != schema.State_STATE_SEALED {
		t.Fatalf("the job is %v, with the failure %q", j.State(), j.Failure().GetText())
	}
}

func TestTrueOverflowFailsAScreeningJob(t *testing.T) {
	r := newRig(t, 200, 1)
	r.job().Order().Assurance, r.job().Order().MaxBlock = schema.Assurance_ASSURANCE_SCREENING, 1
	r.join(1, 2, 3)
	r.work(math.MaxFloat64/150, 1, 2, 3)
	if j := r.job(); j.State() != schema.State_STATE_FAILED || j.Failure().Shard != nil {
		t.Fatalf("the job is %v", j.Snapshot())
	}
}

func TestAJobThatFitsItsSlotsIsTriedOnlyOnceItDragsOn(t *testing.T) {
	const shards = 4
	r, sessions := newRig(t, shards, 1), []uint64{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12}
	r.join(sessions...)
	workFor := func(seconds int) {
		for range seconds {
			leases := map[uint64][]*wire.Lease{}
			for _, session := range sessions {
				leases[session] = r.inbox(session).Leases
			}
			for range time.Second / TickInterval {
				r.tick()
			}
			for _, session := range sessions {
				for _, lease := range leases[session] {
					if answer := r.answer(lease, math.MaxFloat64); lease.Block.Start < shards-1 { // the last never ends
						answer.RunSeconds = 1
						r.reply(session, answer)
					}
				}
			}
		}
	}
	if workFor(briefShardTimes / 2); !r.job().Running() || r.job().FoldedPages() < 2 {
		t.Fatalf("the job is %v, with %d pages", r.job().State(), r.job().FoldedPages())
	}
	if workFor(briefShardTimes); r.job().State() != schema.State_STATE_FAILED {
		t.Fatalf("the job is still %v", r.job().State())
	}
}

package coordinator

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// orderConcats replaces the rig's job with some of one shard and eight concat outputs.
func (r *rig) orderConcats(jobs int) {
	order := r.job().Order().CloneVT()
	r.do(&schema.Command{Op: &schema.Command_Cancel{Cancel: testJob}})
	r.contract.Outputs = nil
	for i := range 8 {
		r.contract.Outputs = append(r.contract.Outputs, contract.Output{Name: fmt.Sprint("map", i), Type: contract.F64, Length: 1, Reduce: contract.Concat})
	}
	for range jobs {
		order = order.CloneVT()
		order.Id, order.Contract = order.Id+1, r.contract.Encode()
		r.do(&schema.Command{Op: &schema.Command_Submit{Submit: &schema.Submit{Order: order}}})
	}
}

func (r *rig) answerAll(answer func(*wire.Lease) *wire.Answer, sessions ...uint64) {
	for _, session := range sessions {
		for _, lease := range r.inbox(session).Leases {
			r.reply(session, answer(lease))
		}
	}
}

func TestABlockThatNoKeeperCouldTakeFailsItsJobWithTheCause(t *testing.T) {
	r := newRig(t, 1, 1)
	r.orderConcats(1)
	r.join(1, 2, 3)
	j, hash := r.core.Ledger().Job(testJob+1), contract.HashOf([]byte("half a GiB"))
	for ; j.Running() && r.now < time.Minute; r.tick() {
		r.answerAll(func(lease *wire.Lease) *wire.Answer {
			return &wire.Answer{Lease: lease, Hash: hash[:], ValueBytes: 500 << 20}
		}, 1, 2, 3)
	}
	if !strings.Contains(string(j.Failure().GetText()), "concat outputs together") {
		t.Errorf("the job is %v", j.Snapshot())
	}
}

func TestJobsThatMayBeLargeAreSealedOneAtATime(t *testing.T) {
	const jobs = 3
	r := newRig(t, 1, 1)
	r.orderConcats(jobs)
	r.join(1, 2, 3)
	noRows := make([]byte, len(r.contract.Outputs))
	hash := contract.HashOf(noRows)
	var roots []*Chore
	// No seal comes back until all the jobs have had time to be complete.
	for ; r.now < 10*time.Second; r.now += TickInterval {
		r.answerAll(func(lease *wire.Lease) *wire.Answer { return &wire.Answer{Lease: lease, Hash: hash[:], Value: noRows} }, 1, 2, 3)
		r.core.Tick()
		for _, chore := range r.core.Chores() {
			if chore.Run(r.ask); chore.task.Seal != nil {
				roots = append(roots, chore)
			} else {
				r.core.FinishChore(chore)
			}
		}
		r.commit()
	}
	if len(roots) != 1 {
		t.Fatalf("%d were being sealed at once", len(roots))
	}
	for r.core.FinishChore(roots[0]); r.now < 20*time.Second; {
		r.tick()
	}
	if open := r.core.Ledger().OpenJobs(); len(open) > 0 {
		t.Errorf("%d were never sealed", len(open))
	}
}

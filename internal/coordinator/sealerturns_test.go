package coordinator

import (
	"testing"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func TestManyJobsThatEndAtOnceShareABoundedNumberOfChores(t *testing.T) {
	r, sessions := newRig(t, 1, 1), []uint64{1, 2, 3, 4, 5, 6}
	order := r.job().Order().CloneVT()
	for range mostChores + 20 {
		order.Id++
		r.do(&schema.Command{Op: &schema.Command_Submit{Submit: &schema.Submit{Order: order}}})
	}
	r.join(sessions...)
	var unanswered []*Chore
	for range 1000 {
		for _, session := range sessions {
			for _, lease := range r.inbox(session).Leases {
				r.reply(session, r.answer(lease, 1))
			}
		}
		r.now += TickInterval
		r.core.Tick()
		r.commit()
		unanswered = append(unanswered, r.core.Chores()...)
	}
	if len(unanswered) != mostChores {
		t.Errorf("%d chores are under way, not %d", len(unanswered), mostChores)
	}
	for _, chore := range unanswered {
		chore.Run(r.ask)
		r.core.FinishChore(chore)
	}
	for range 100 {
		r.tick()
	}
	if open := len(r.core.Ledger().OpenJobs()); open > 0 {
		t.Errorf("%d jobs were never sealed", open)
	}
}

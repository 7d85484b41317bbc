package pool

import (
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func TestAMachineWhoseProbationIsLiftedRestsNoLonger(t *testing.T) {
	r := smallPool(t, true, 20_000)
	cy := r.ledger.Worker(r.ids["cy"])
	r.answerFor(3*time.Second, func(name string) string { return map[bool]string{false: "right", true: "wrong"}[name == "cy"] })
	leases := len(r.issued[cy.ID()])
	if r.answerFor(time.Second, rightly); cy.MayVote() || len(r.issued[cy.ID()]) > leases {
		t.Fatal("it was wrong on probation, and does not rest")
	}
	r.ledger.PrimeNoisy()
	r.apply(&schema.Command{Op: &schema.Command_Recount{Recount: true}})
	if r.answerFor(3*time.Second, rightly); !cy.MayVote() || len(r.issued[cy.ID()]) == leases {
		t.Errorf("it is %s, and gets no work", r.ledger.Standing(cy))
	}
}

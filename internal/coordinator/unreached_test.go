package coordinator

import (
	"errors"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// A trioLog is a rig's log, with two followers.
type trioLog struct{ *rig }

func (l trioLog) Status() replica.Status {
	status := replica.Status{Name: "c1", Term: l.term}
	for _, name := range []string{"c1", "c2", "c3"} {
		status.Members = append(status.Members, replica.Member{Name: name, Voter: true, Reachable: true, Version: schema.Version})
	}
	return status
}

func TestAValueGoesToTheOneKeeperThatItsGatewayReaches(t *testing.T) {
	r := newRig(t, 1, 1)
	r.core.SetLog(trioLog{r})
	sent := keeper.Sent{Parcels: []keeper.Parcel{{Length: 1, Gateway: r.link.number}}, PackedBytes: 1}
	plan := keeper.Plan{Plan: ledger.Plan{Pieces: make([]ledger.Piece, 1)}, Sent: []keeper.Sent{sent}}
	reached := false
	for range 3 {
		chore := r.core.reign.newChore(r.job(), keeper.Intake, []keeper.Plan{plan}, func([]keeper.Agreed) {})
		chore.Run(func(name string, task *keeper.Task) func() ([]keeper.Outcome, error) {
			reached = reached || name == "c1"
			return keeper.Keeper{Receive: func(uint64, [][]byte) error { return errors.New("nothing came") }}.Ask(name, task)
		})
		r.core.FinishChore(chore)
	}
	if !reached {
		t.Error("the followers were asked again and again")
	}
}

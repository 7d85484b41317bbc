package replica

import (
	"os"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/tier"
)

// The founder is set up afresh from settings that are older than the growth, and the later coordinators are down.
func TestAFirstCoordinatorThatIsSetUpAfreshFoundsNothing(t *testing.T) {
	tier.Long(t)
	g := startGroup(t, 1)
	g.growToThreeAndStop()
	must(t, os.RemoveAll(g.members[0].cfg.Dir))
	g.start(g.members[0])
	if time.Sleep(5 * time.Second); g.leaderNow() != nil {
		t.Fatal("it has founded a second pool")
	}
	g.start(g.members[1:]...)
	g.converge()
}

func (g *group) growToThreeAndStop() {
	for range 2 {
		added := g.newMember()
		g.start(added)
		must(g.t, g.onLeader(func(h *Host) error { return h.AddMember(g.t.Context(), added.cfg.Name, added.cfg.Address) }))
		g.converge()
	}
	g.stop(g.members...)
}

package coordinator

import (
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/wire"
)

func TestAJobSaysThatItRunsLostValuesAgain(t *testing.T) {
	m := newMapsRig(t, 16, 1, 2, 3)
	m.delays = holdBack(15)
	m.until("most was merged", func() bool { return m.job().FoldedPages() > 8 })
	clear(m.shelf)
	m.delays = holdBack(m.contract.Shards)
	m.until("it said so", func() bool { return strings.Contains(m.health.Hindrances[testJob], "lost") })
	m.wantSealedRight()
}

func TestANewLeaderDoesNotWaitLongForTheLastValueOfAJob(t *testing.T) {
	m := newMapsRig(t, 1)
	m.add(1, 2, 3)
	m.until("the value was promised", func() bool { return m.job().Block(m.job().Page(0).Span()).Promised() })
	m.newLeader()
	m.sessions = nil
	m.add(4, 5, 6)
	m.core.Receive(m.link, &wire.FromGateway{Term: m.term, Reported: true})
	m.pass(2 * shortPatience)
	if !m.job().Sealed() {
		t.Errorf("%v after its holder left with the leader, the job is %v", 2*shortPatience, m.job().State())
	}
}

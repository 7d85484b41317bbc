package coordinator

import (
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wire"
)

func TestAJobWhoseSumsTakeLongSaysThatItIsBeingAddedUp(t *testing.T) {
	t.Parallel()
	m := newMapsRig(t, 4, 1, 2, 3)
	m.delays = func(*wire.Lease) bool { return true }
	if m.pass(2 * lately); m.health.LastWaits[testJob] != "" {
		t.Fatalf("before any vote, it says %q", m.health.LastWaits[testJob])
	}
	m.delays = func(*wire.Lease) bool { return false }
	m.until("the last vote came", func() bool { return m.job().Unsettled() == 0 })

	var slow []*Chore
	saysAfter := func(wait time.Duration) string {
		for end := m.now + wait; m.now < end; m.now += TickInterval {
			m.core.Tick()
			slow = append(slow, m.core.Chores()...)
			m.commit()
		}
		return m.health.LastWaits[testJob]
	}
	if why := saysAfter(lately / 2); why != "" {
		t.Errorf("it says %q too soon", why)
	}
	if why := saysAfter(2 * lately); !strings.Contains(why, "being added up") {
		t.Errorf("with %d chores under way, it says %q", len(slow), why)
	}
	for _, chore := range slow {
		chore.Run(m.ask)
		m.core.FinishChore(chore)
	}
	m.until("it was sealed, and waited no more", func() bool { return m.job().Sealed() && m.health.LastWaits[testJob] == "" })
}

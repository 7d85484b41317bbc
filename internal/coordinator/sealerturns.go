package coordinator

import (
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/room"
)

// Thousands of a sweep's jobs may have begun, and each settles a block now and then. Those can be folded at leisure, and
// many at once take no more trips to the keepers than one. So a tick looks only at a few sealers in turn, and at those that cannot wait.

const (
	sealersPerTick = 4
	// A job whose values take room until they are merged is looked at in each tick for mergeWatch after a vote or a merge.
	mergeWatch = time.Second
)

// sealerTurns says which sealers a tick looks at.
type sealerTurns struct {
	next     int // of those that go in turn
	pressing []*sealer
}

// dueSealingChores starts the next steps of the sealers whose turn it is.
func (r *sealing) dueSealingChores() (chores []*Chore) {
	t, now := &r.sealerTurns, r.config.Uptime()
	for range min(len(r.sealers), sealersPerTick) {
		t.press(r.sealers[t.next%len(r.sealers)])
		t.next = (t.next + 1) % len(r.sealers)
	}
	// Those that have had their turn go last, so that all get one while the keepers are full.
	for left := len(t.pressing); left > 0 && r.keepers.chores < mostForSealing; left-- {
		s := t.pressing[0]
		t.pressing, s.isPressing = t.pressing[1:], false
		if r.sealerOf[s.job.ID()] != s {
			continue
		}
		chores = append(chores, r.sealingChores(s)...)
		if len(s.merging) > 0 {
			s.watchUntil = now + mergeWatch
		}
		if s.cannotWait(now) {
			t.press(s)
		}
	}
	return chores
}

func (t *sealerTurns) press(s *sealer) {
	if !s.isPressing {
		s.isPressing, t.pressing = true, append(t.pressing, s)
	}
}

func (s *sealer) cannotWait(now time.Duration) bool {
	hasMore := s.underWay > 0 || s.nextFold == 0 || s.overflow != nil
	return s.job.Unsettled() == 0 || hasMore || now < s.watchUntil
}

// pressSealers follows a command, which may have brought a job its last vote.
func (r *sealing) pressSealers(outcome ledger.Outcome) {
	now := r.config.Uptime()
	var last *ledger.Job
	note := func(j *ledger.Job) {
		if j == last {
			return
		}
		last = j
		s := r.sealerOf[j.ID()]
		if s != nil && (j.Bulky() || s.Pressure >= room.Scarce) {
			s.watchUntil = now + mergeWatch
		}
		if s != nil && s.cannotWait(now) {
			r.sealerTurns.press(s)
		}
	}
	for _, j := range outcome.Changed {
		note(j)
	}
	for _, ref := range outcome.Reviewed {
		note(ref.Job)
	}
}

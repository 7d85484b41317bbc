package ledger

import (
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/timeline"
)

// timelineRules is the first version under which no epoch comes from the date.
const timelineRules = 5

// Timeline returns the history that the ledger is on.
func (l *Ledger) Timeline() timeline.Timeline {
	return timeline.Timeline{Epoch: l.pool.Epoch, First: l.pool.FirstEpoch}
}

// TakesForks reports whether a new epoch needs a [schema.Fork]. Otherwise some coordinator may not know that yet.
func (l *Ledger) TakesForks() bool {
	return l.RulesVersion() >= timelineRules || timeline.Generation(l.pool.Epoch) > 0
}

func (l *Ledger) found(found *schema.Found) error {
	if l.Founded() {
		return nil
	}
	if err := l.useSecret(found.Secret); err != nil {
		return err
	}
	l.pool.Secret, l.pool.Rules, l.pool.Epoch = found.Secret, max(found.Rules, 1), l.datedEpoch()
	if l.RulesVersion() >= timelineRules {
		l.pool.Epoch = timeline.Founding(found.Secret)
	}
	if l.RulesVersion() >= 4 {
		l.pool.FirstEpoch = l.pool.Epoch
	}
	return l.putAccount(found.Operator)
}

func (l *Ledger) raiseEpoch(secret []byte, fork *schema.Fork) error {
	forks := fork != nil || l.RulesVersion() >= timelineRules
	l.pool.ForgotWorkers = forks || l.RulesVersion() >= 4
	if err := l.useSecret(secret); err != nil {
		return err
	}
	l.endUnlistedRights()
	l.pool.Secret, l.pool.Halted, l.pool.Bucket = secret, "", ""
	l.noteChoice(fork)
	if !forks {
		l.pool.Epoch = l.datedEpoch()
		return nil
	}
	l.pool.Epoch = timeline.After(max(l.pool.Epoch, l.pool.ShownEpoch, min(fork.GetAfter(), timeline.MostClaimed)), secret)
	l.pool.RetiredKeys = max(l.pool.RetiredKeys, fork.GetRetiredKeys())
	l.dateRestoredToken()
	return nil
}

// noteChoice keeps what the pool's [timeline.Claim] needs of the epoch that is ending.
func (l *Ledger) noteChoice(fork *schema.Fork) {
	if l.RulesVersion() < 6 {
		return
	}
	l.pool.GivenUpEpochs, l.pool.RivalEpochs = append(l.pool.GivenUpEpochs, l.pool.RivalEpochs...), nil
	l.pool.FormerEpochs, l.pool.EpochTime = append(l.pool.FormerEpochs, l.pool.Epoch), max(l.pool.EpochTime, l.time)
	if isRestore := fork.GetAfter() != 0; isRestore {
		l.pool.FormerEpochs = nil // those were another group's
	}
}

// datedEpoch is the next under the earlier rules.
func (l *Ledger) datedEpoch() uint64 {
	return max(l.pool.Epoch+1, l.pool.ShownEpoch+1, uint64(max(l.time, 0)))
}

// halt notes the latest epoch of the receipts that caused it, so that the next epoch voids them.
func (l *Ledger) halt(reason string, shownEpoch uint64) {
	var most uint64 = timeline.MostClaimed
	if l.RulesVersion() < timelineRules {
		most = 1 << 40 // beyond any clock's date
	}
	l.pool.Halted, l.pool.ShownEpoch = reason, max(l.pool.ShownEpoch, min(shownEpoch, most))
	if l.IsNewRival(shownEpoch) {
		l.pool.RivalEpochs = append(l.pool.RivalEpochs, shownEpoch)
	}
}

// IsNewRival reports whether a halt would note another history's epoch, for the next epoch to give up.
func (l *Ledger) IsNewRival(epoch uint64) bool {
	return l.RulesVersion() >= 6 && epoch != 0 && !slices.Contains(l.pool.RivalEpochs, epoch)
}

// Claim returns what the ledger can show for being the pool. What its restores have given up is in the roster.
func (l *Ledger) Claim() timeline.Claim {
	return timeline.Claim{Timeline: l.Timeline(), GivenUp: append(l.givenUpEpochs(), l.pool.FormerEpochs...)}
}

// givenUpEpochs returns those of the other histories that had halted the pool before its last new epoch. Earlier rules keep only the latest.
func (l *Ledger) givenUpEpochs() []uint64 {
	epochs := slices.Clone(l.pool.GivenUpEpochs)
	if latest := l.pool.ShownEpoch; latest != 0 && l.pool.Halted == "" && !slices.Contains(epochs, latest) {
		return append(epochs, latest)
	}
	return epochs
}

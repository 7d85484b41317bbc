package coordinator

import (
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// A machine is the core as the log sees it. It takes the lock around each call,
// and decodes outside it. Its writes only fill a batch in memory, so a slow disk holds up no lease.
type machine struct{ c *Coordinator }

func (m machine) locked(do func()) { m.c.lockedFor(fromLog, do) }

func (m machine) Load(store replica.Reader) error {
	l, err := ledger.Load(m.c.core.config.Rules, store)
	if err == nil {
		m.locked(func() {
			m.c.follow()
			m.c.core.useLedger(l)
		})
	}
	return err
}

func (m machine) Apply(index uint64, entry []byte, store replica.Writer) any {
	command, err := m.c.entries.decode(entry)
	if err != nil {
		return replica.NotUnderstood{Reason: err}
	}
	var result any
	// A large entry's writes take so long to store that the lock has better uses meanwhile.
	logGoesOn := len(entry) < worthDecodingBytes && m.c.host != nil && m.c.host.Committed() > index
	m.locked(func() {
		m.c.stepper.logGoesOn = false
		result = m.c.core.apply(index, command, store)
		m.c.stepper.logGoesOn = logGoesOn
	})
	return result
}

func (m machine) Checkpoint(store replica.Writer) {
	// Only the machine changes the ledger, so it may read it at any time.
	m.locked(m.c.core.ledger.WriteCheckpoint(store))
}

func (m machine) Lead() { m.locked(m.c.core.Lead) }

func (m machine) Follow() { m.locked(m.c.follow) }

// A lockedLog is the log as the core sees it: its callbacks run under the lock,
// before the machine's next step. The log does not wait for them, and prepares that step meanwhile.
type lockedLog struct {
	*replica.Host
	c *Coordinator
}

func (l lockedLog) Propose(entry []byte, done func(any, error)) {
	forget := l.c.entries.begin(entry)
	l.Host.Propose(entry, func(result any, err error) {
		forget()
		l.c.stepper.postFrom(fromLog, func() {
			l.c.core.guard(func() { done(result, err) })
			if !l.c.core.Congested() { // or every link would take the lock to find that out
				l.c.relieved.Broadcast()
			}
		})
	})
}

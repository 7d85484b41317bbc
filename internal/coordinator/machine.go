package coordinator

import (
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/internal/replica/host"
)

// A machine is the core as the log sees it. Each call is one of the stepper's steps,
// and entries are decoded before theirs. Its writes only fill a batch in memory, so a slow disk holds up no lease.
type machine struct{ c *Coordinator }

func (m machine) Load(store replica.Reader) error {
	l, err := ledger.Load(m.c.core.config.Rules, store)
	if err == nil {
		m.c.locked(func() {
			m.c.follow()
			m.c.core.useLedger(l)
		})
	}
	return err
}

func (m machine) TakeTurn(entries [][]byte, applyAll func()) {
	m.c.turn = nil
	for _, entry := range entries {
		command, err := m.c.entries.decode(entry)
		m.c.turn = append(m.c.turn, decoded{command, err})
	}
	m.c.locked(func() { m.c.core.TakeTurn(entries, applyAll) })
}

type decoded struct {
	command *schema.Command
	err     error
}

func (m machine) Apply(index uint64, _ []byte, store replica.Writer) any {
	next, _ := m.c.turn.pop()
	if next.err != nil {
		return replica.NotUnderstood{Reason: next.err}
	}
	defer m.c.publishRevoked() // before its proposer hears of it
	return m.c.core.apply(index, next.command, store)
}

func (m machine) Checkpoint(store replica.Writer) {
	// Only the machine changes the ledger, so it may read it at any time.
	m.c.locked(m.c.core.ledger.WriteCheckpoint(store))
}

func (m machine) Lead() { m.c.locked(m.c.core.Lead) }

func (m machine) Follow() { m.c.locked(m.c.follow) }

// A lockedLog is the log as the core sees it: its callbacks run in a step, before the machine's next.
type lockedLog struct {
	*host.Host
	c *Coordinator
}

func (l lockedLog) Propose(entry []byte, done func(any, error)) {
	forget := l.c.entries.begin(entry)
	l.Host.Propose(entry, func(result any, err error) {
		forget()
		step := func() { l.c.core.guard(func() { done(result, err) }) }
		if err == nil {
			step() // in the turn that has applied it
		} else {
			l.c.stepper.post(step)
		}
	})
}

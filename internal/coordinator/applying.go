package coordinator

import (
	"errors"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// Load implements [replica.Machine].
func (c *Core) Load(store replica.Reader) error {
	l, err := ledger.Load(c.config.Rules, store)
	if err == nil {
		c.Follow()
		c.useLedger(l)
	}
	return err
}

// Apply implements [replica.Machine]. Its result is a [ledger.Outcome], or one of those that speak to the replica.
func (c *Core) Apply(index uint64, entry []byte, store replica.Writer) any {
	command, err := decodeCommand(entry)
	if err != nil {
		return replica.NotUnderstood{Reason: err}
	}
	return c.apply(index, command, store)
}

func (c *Core) apply(index uint64, command *schema.Command, store ledger.Writer) (result any) {
	c.guard(func() { result = c.applyUnguarded(index, command, store) })
	if err := c.ledger.Err(); err != nil {
		c.giveUpCells() // the ledger may hold half of a command
		return replica.NotUnderstood{Reason: err}
	}
	return result
}

// guard takes one of the core's steps. If that is cut short because the store cannot be read, the leader's
// own state may be half changed. So it stops leading, and the next entry stops it until its store is mended.
func (c *Core) guard(step func()) {
	if err := ledger.Reading(step); err != nil {
		c.alone()
		if c.ledger.GiveUp(err); !c.forked {
			c.stopForStore()
		}
	}
}

// stopForStore logs an empty entry, since the replica hears of an unreadable store only from the result of one.
func (c *Core) stopForStore() {
	if c.leading {
		c.append(encodeCommand(&schema.Command{Op: &schema.Command_Note{}}, c.config.Date()), nil)
	}
	c.giveUpCells()
}

// applyUnguarded applies a command, and then has all else follow the ledger: the objects, the cells, and those who wait for a job.
func (c *Core) applyUnguarded(index uint64, command *schema.Command, store ledger.Writer) any {
	if command.GetVotes() == nil {
		c.observeApplied()
	}
	epoch, version := c.ledger.Pool().Epoch, c.ledger.RulesVersion()
	outcome := c.ledger.Apply(index, command, store)
	if c.ledger.Err() != nil {
		return nil
	}
	sender := command.Sender
	if outcome.Repeated || errors.Is(outcome.Err, ledger.ErrFenced) || errors.Is(outcome.Err, ledger.ErrOutOfTurn) { // it did nothing, so nothing may follow from what it asked for
		command = &schema.Command{Op: &schema.Command_Note{}}
	}
	c.followObjects(outcome)
	if command.GetSweep() {
		c.sweptAt = c.ticks
	}
	c.publish()
	if name := command.GetRevokeGateway(); name != "" && outcome.Err == nil {
		c.added.forget(name)
	}
	mayWait := c.inTurn && command.GetVotes() != nil && outcome.Err == nil
	if !mayWait {
		c.observeApplied() // a ballot that was refused has changed nothing since those
	}
	if c.holdsAny() && c.ledger.Pool().Epoch == epoch {
		if c.unobserved = append(c.unobserved, applied{command: command, sender: sender, outcome: outcome}); !mayWait {
			c.observeApplied()
		}
	}
	switch {
	case c.leading && c.ledger.Pool().Epoch != epoch:
		c.startRunner() // the old secret's tickets are void
	case c.leading && c.ledger.RulesVersion() != version, c.firstRunner != nil && c.firstRunner.isOutdated():
		c.startRunner()
	case c.ledger.Pool().Epoch != epoch || command.GetSetCells() != nil:
		c.followTable()
	}
	if c.config.OnChange != nil {
		for _, j := range outcome.Changed {
			c.config.OnChange(j.ID())
		}
	}
	if compare, asked := command.Op.(*schema.Command_Compare); asked {
		// A digest reads old records that nobody else may need. Damage there only costs it its say, and the store is mended as for any failed read.
		var digest uint64
		if ledger.Reading(func() { digest = c.ledger.Digest(compare.Compare) }) == nil {
			return replica.Digest(digest)
		}
	}
	return outcome
}

// Checkpoint implements [replica.Machine].
func (c *Core) Checkpoint(store replica.Writer) { c.ledger.Checkpoint(store) }

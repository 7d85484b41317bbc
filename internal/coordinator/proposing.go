package coordinator

import (
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// Propose dates a command and puts it in the log. done, which may be nil, gets
// its outcome, whose Err may also be one of package replica's.
func (c *Core) Propose(command *schema.Command, done func(ledger.Outcome)) {
	c.proposeFrom(ledger.FirstCell, command, done)
}

func (c *Core) proposeFrom(cell int, command *schema.Command, done func(ledger.Outcome)) {
	entry := encodeCommand(command, c.config.Date())
	if err := c.mayLog(entry); err != nil {
		c.refuseLater(err, done)
		return
	}
	c.appendFrom(cell, entry, done)
}

func (c *Core) append(entry []byte, done func(ledger.Outcome)) {
	c.appendFrom(ledger.FirstCell, entry, done)
}

func (c *Core) appendFrom(cell int, entry []byte, done func(ledger.Outcome)) {
	bytes := len(entry)
	c.uncommittedBytes[cell] += bytes
	c.loggedBytes.Add(uint64(bytes))
	c.log.Propose(entry, func(result any, err error) {
		c.uncommittedBytes[cell] -= bytes
		if last := len(c.unobserved) - 1; last >= 0 && err == nil && c.runnerOf(cell) != nil {
			c.unobserved[last].done, c.unobserved[last].proposer = done, cell
		} else if done != nil {
			done(outcomeOf(result, err))
		}
	})
}

// Congested reports whether the caller should hold back gateways' frames for a cell until its proposals have finished.
func (c *Core) Congested(cell int) bool {
	return c.runnerOf(cell) != nil && c.uncommittedBytes[cell] > max(maxUncommittedBytes/c.ledger.Cells(), ballotBytes)
}

func outcomeOf(result any, err error) ledger.Outcome {
	if err != nil {
		return ledger.Outcome{Err: err}
	}
	return result.(ledger.Outcome)
}

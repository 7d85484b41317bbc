package coordinator

import (
	"fmt"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// supportedRules returns the newest version of the rules that every coordinator is known to support.
// One that is down may be lost for good, and only a leader can remove it, so it cannot hold the rules below the oldest.
func (c *Core) supportedRules() uint32 {
	status, version := c.log.Status(), uint32(schema.Version)
	for version > schema.OldestVersion && !status.AllSupport(version) {
		version--
	}
	return version
}

// checkPeers refuses to take part in a pool that coordinators of a release before 0.7.0 still run.
// Once the rules have been raised, it is they who stop, at the entry that raises them.
func (c *Core) checkPeers() error {
	if c.ledger.RulesVersion() >= schema.OldestVersion {
		return nil
	}
	for _, m := range c.log.Status().Members {
		if m.Version != 0 && m.Version < schema.OldestVersion {
			return fmt.Errorf("coordinator %s runs a release before 0.7.0, which cannot run beside this one: "+
				"stop every coordinator, gateway and keeper, and start them all with this release", m.Name)
		}
	}
	return nil
}

// raiseRules starts that version, if it is newer than the one in force.
//
// The reign ends first, and another begins once the raise is applied. So nothing that was
// worked out under the old rules follows the raise in the log, and a dispatcher sees one
// version all its life. To gateways and agents it is one more change of leader.
func (c *Core) raiseRules() (proposed bool) {
	if c.ledger.RulesVersion() == schema.Version || c.checkPeers() != nil {
		return false
	}
	version := c.supportedRules()
	if version <= c.ledger.RulesVersion() {
		return false
	}
	c.config.Logger.Info("starting newer rules", "version", version)
	c.endReign()
	c.append(encodeCommand(&schema.Command{Actor: ledger.PoolActor, Op: &schema.Command_RaiseRules{RaiseRules: version}}, c.Date()), nil)
	return true
}

// mayLog keeps out of the log what the rules in force lack, since some coordinator may not know it.
func (c *Core) mayLog(entry []byte) error {
	version := c.ledger.RulesVersion()
	if c.reign == nil {
		return replica.ErrNotLeader
	}
	if version == schema.Version {
		return nil
	}
	if unknown := schema.CheckCommand(entry, version); unknown != nil {
		return ledger.Refusal(fmt.Sprintf("this needs newer rules than the pool's version %d (%v): an operator must finish upgrading the coordinators", version, unknown))
	}
	return nil
}

// refuseLater keeps the log's promise that no proposal is done before Propose returns.
func (c *Core) refuseLater(err error, done func(ledger.Outcome)) {
	c.config.Logger.Warn("a command was not logged", "error", err)
	if done != nil {
		c.refusals = append(c.refusals, func() { done(ledger.Outcome{Err: err}) })
	}
}

func (c *Core) tellRefusals() {
	due := c.refusals
	c.refusals = nil
	for _, tell := range due {
		tell()
	}
}

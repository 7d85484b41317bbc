package coordinator

import (
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// Only the leader can add to the log, so a follower's cell relays its commands. It numbers them, and sends each until
// it has applied it itself. The ledger takes only the next number. So the cell has what a leader has: its commands
// take effect once and in order, and it learns their outcomes. That holds through an election too.
const (
	// A coordinator tells the leader how it stands every newsInterval, and sends again what has not been logged for resendInterval.
	newsInterval   = 100 * time.Millisecond
	resendInterval = 200 * time.Millisecond
)

// unlogged are the commands that a cell has relayed, and has yet to apply.
type unlogged struct {
	entries [][]byte
	dones   []func(ledger.Outcome)
	// logged counts the commands before them.
	logged   uint64
	resendAt time.Duration
}

// Propose is [Core.Propose] in a cell's name, so that the ledger refuses the command if the cell has moved.
func (t *tenure) Propose(command *schema.Command, done func(ledger.Outcome)) {
	if t.since != 0 {
		command.Sender = &schema.Sender{Cell: uint32(t.cell), Since: t.since}
	}
	u := t.unlogged
	switch {
	case u == nil:
		t.Core.Propose(command, done)
		return
	case t.over():
		t.refuseLater(ledger.ErrFenced, done)
		return
	case len(u.entries) == 0:
		u.resendAt = t.config.Uptime() + resendInterval
	}
	command.Sender.Number = u.logged + uint64(len(u.entries)) + 1
	entry := encodeCommand(command, t.config.Date())
	u.entries, u.dones = append(u.entries, entry), append(u.dones, done)
	t.uncommittedBytes += len(entry)
	t.relay(t.news(len(u.entries) - 1))
}

// news has the cell's unlogged commands from a place on.
func (t *tenure) news(from int) *schema.CellNews {
	return &schema.CellNews{
		Cell: uint32(t.cell), Since: t.since, Machines: uint32(t.dispatcher.Machines()),
		Entries: t.unlogged.entries[from:], First: t.unlogged.logged + uint64(from) + 1,
	}
}

// noteLogged follows each command that the ledger has applied.
func (t *tenure) noteLogged(sender *schema.Sender, outcome ledger.Outcome) {
	u := t.unlogged
	if u == nil || int(sender.GetCell()) != t.cell || sender.Since != t.since || sender.Number != u.logged+1 {
		return
	}
	done := u.dones[0]
	t.uncommittedBytes -= len(u.entries[0])
	u.entries, u.dones, u.logged, u.resendAt = u.entries[1:], u.dones[1:], u.logged+1, t.config.Uptime()+resendInterval
	if done != nil {
		done(outcome)
	}
}

func (t *tenure) abandonUnlogged() {
	if t.unlogged == nil {
		return
	}
	for i, done := range t.unlogged.dones {
		if t.uncommittedBytes -= len(t.unlogged.entries[i]); done != nil {
			t.refusals = append(t.refusals, func() { done(ledger.Outcome{Err: replica.ErrUnknown}) })
		}
	}
}

// tellLeader is a coordinator's sign of life, and its request for a cell.
func (c *Core) tellLeader() {
	if c.config.Relay == nil || c.ledger.Err() != nil || c.ledger.RulesVersion() < cellRules || c.config.Uptime() < c.newsDue {
		return
	}
	if c.run == 0 {
		random := c.randomBytes()
		c.run = binary.BigEndian.Uint64(random[:]) | 1
	}
	now := c.config.Uptime()
	c.newsDue, c.name = now+newsInterval, c.log.Status().Name
	var cells []*schema.CellNews
	for r := range c.reigns() {
		switch u := r.unlogged; {
		case u == nil:
		case now < u.resendAt:
			cells = append(cells, r.news(len(u.entries)))
		default:
			u.resendAt, cells = now+resendInterval, append(cells, r.news(0))
		}
	}
	c.relay(cells...)
}

func (c *Core) relay(cells ...*schema.CellNews) {
	message := &schema.Relay{
		Holder: c.name, Run: c.run, Epoch: c.ledger.Pool().Epoch, Applied: c.ledger.Pool().Applied,
		Gateways: uint32(len(c.linksOf(ledger.FirstCell))), Cells: cells,
	}
	if c.leading { // it has kept its cell through its election
		c.HearRelay(message)
	} else {
		c.config.Relay(message)
	}
}

// HearRelay takes what another coordinator has given to its [CoreConfig.Relay]. It ignores that unless it leads.
func (c *Core) HearRelay(message *schema.Relay) {
	if c.reign == nil || message.Epoch != c.ledger.Pool().Epoch {
		return
	}
	c.reign.noteFollower(message)
	for _, news := range message.Cells {
		if row := c.ledger.Cell(int(news.Cell)); row != nil && row.Since == news.Since && row.Roster == c.roster() {
			c.reign.takeNews(row, news)
		}
	}
}

// roster changes with the coordinators' disks and their votes, and every follower's cell must then begin anew. Its commands may have
// waited for long, and name objects that are no longer on a majority: an emptied disk can have caught up without them.
func (c *Core) roster() uint64 {
	hash := fnv.New64a()
	for _, member := range c.log.Status().Members {
		fmt.Fprintln(hash, member.ID, member.Voter)
	}
	return hash.Sum64()
}

// takeNews logs the commands that are next. The ledger would refuse all others, but they would fill the log.
func (r *reign) takeNews(row *schema.Cell, news *schema.CellNews) {
	heard := &r.placing.cells[news.Cell]
	if heard.since != row.Since {
		*heard = heardCell{since: row.Since}
	}
	heard.machines, heard.proposed = int(news.Machines), max(heard.proposed, row.Commands)
	for i, entry := range news.Entries {
		if news.First+uint64(i) != heard.proposed+1 || schema.CheckCommand(entry, schema.Version) != nil {
			continue
		}
		heard.proposed++
		r.append(entry, func(outcome ledger.Outcome) {
			if outcome.Err != nil {
				heard.proposed = 0 // the ledger knows how far it has come
			}
		})
	}
}

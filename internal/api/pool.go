package api

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"time"

	"golang.org/x/mod/semver"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// A shorter heartbeat would flood gateways, and a longer one let NATs drop idle agents.
const (
	minHeartbeat = 20 * time.Millisecond
	maxHeartbeat = 5 * time.Minute
)

func (s *server) getPool(*call) (any, error) { return s.readPool() }

func (s *server) readPool() (client.Pool, error) {
	view := client.Pool{
		Key:          hex.EncodeToString(s.SigningKey.Public().(ed25519.PublicKey)),
		Coordinators: viewCoordinators(s.node.Replica().Status()),
		Jobs:         map[client.State]int{},
	}
	addDisks(view.Coordinators, s.node.Objects().Reports())
	view.Keepers = slices.Sorted(maps.Keys(s.node.AddedKeepers()))
	view.LoggedBytes = s.node.Health().LoggedBytes
	return read(s, func(l *ledger.Ledger) (client.Pool, error) {
		record := l.Pool()
		view.Epoch, view.Halted, view.Rules = record.Epoch, record.Halted, record.Rules
		view.OldestAgent, view.IdleChecks = record.OldestAgent, !record.ChecksOff
		view.RevokedGateways = slices.Clone(record.RevokedGateways)
		view.HeartbeatSeconds = cmp.Or(float64(record.HeartbeatMs)/1000, coordinator.DefaultHeartbeat.Seconds())
		counts := l.JobCounts()
		for state, jobs := range counts.InState {
			if state != schema.State_STATE_DELETED {
				view.Jobs[states[state]] = jobs
			}
		}
		view.Jobs[client.Running], view.Jobs[client.Paused] = view.Jobs[client.Running]-counts.Paused, counts.Paused
		maps.DeleteFunc(view.Jobs, func(_ client.State, jobs int) bool { return jobs == 0 })
		return view, nil
	})
}

// commandPool commits a command, and answers with the pool.
func (s *server) commandPool(c *call, command *schema.Command) (any, error) {
	if _, err := s.do(c, command); err != nil {
		return nil, err
	}
	return s.getPool(c)
}

func (s *server) changePool(c *call, change client.PoolChange) (any, error) {
	if on := change.IdleChecks; on != nil {
		if change.OldestAgent != nil || change.HeartbeatSeconds != 0 {
			return nil, invalid("change the idle checks in a request of their own")
		}
		return s.commandPool(c, &schema.Command{Op: &schema.Command_ChecksOff{ChecksOff: !*on}})
	}
	if change.OldestAgent != nil {
		return s.setOldestAgent(c, change)
	}
	if change.HeartbeatSeconds < minHeartbeat.Seconds() || change.HeartbeatSeconds > maxHeartbeat.Seconds() {
		return nil, invalid("the heartbeat is %g seconds, but must be from %v to %v", change.HeartbeatSeconds, minHeartbeat, maxHeartbeat)
	}
	return s.commandPool(c, &schema.Command{Op: &schema.Command_HeartbeatMs{HeartbeatMs: uint32(math.Round(1000 * change.HeartbeatSeconds))}})
}

func (s *server) setOldestAgent(c *call, change client.PoolChange) (any, error) {
	switch version := *change.OldestAgent; {
	case change.HeartbeatSeconds != 0:
		return nil, invalid("change the heartbeat and the oldest agent in two requests")
	case version != "" && !semver.IsValid(version) || len(version) > wire.MaxLabelBytes:
		return nil, invalid("the oldest agent is %.40q, but must be a version such as v0.3.0", version)
	}
	return s.commandPool(c, &schema.Command{Op: &schema.Command_OldestAgent{OldestAgent: *change.OldestAgent}})
}

func (s *server) raiseEpoch(c *call) (any, error) {
	if later := s.node.Replica().Status().Replaced; later != nil && later.AtWork {
		return nil, refuse(http.StatusConflict, "this pool has been replaced, and a new epoch would halt the one that %s leads: stop these coordinators, or stop those first if that pool is to be given up", later.Leader)
	}
	wasReplaced, err := read(s, func(l *ledger.Ledger) (bool, error) { return coordinator.WasReplaced(l), nil })
	if err != nil {
		return nil, err
	} else if wasReplaced && s.node.Replica().Status().JustStarted {
		return nil, refuse(http.StatusConflict, "this pool has been replaced, and a new epoch would halt the later one: try again in ten seconds, when it knows whether that still runs")
	}
	secret := make([]byte, ledger.SecretBytes)
	rand.Read(secret)
	command := &schema.Command{Op: &schema.Command_NewEpoch{NewEpoch: secret}}
	forks, err := read(s, func(l *ledger.Ledger) (bool, error) { return l.TakesForks(), nil })
	if err != nil {
		return nil, err
	} else if forks {
		command.Fork = &schema.Fork{RetiredKeys: s.Keys.Retired()}
	}
	return s.commandPool(c, command)
}

func addDisks(coordinators []client.Coordinator, reports []objects.Report) {
	for _, report := range reports {
		for i := range coordinators {
			if coordinators[i].Name == report.Name {
				coordinators[i].Disk = &client.Disk{TotalBytes: report.TotalBytes, FreeBytes: report.FreeBytes, ObjectBytes: report.HeldBytes}
			}
		}
	}
}

func (s *server) listLoads(*call) (any, error) {
	return read(s, func(l *ledger.Ledger) (any, error) {
		list := client.LoadList{Jobs: []client.Load{}}
		for _, j := range l.OpenJobs() {
			if j.Running() {
				list.Jobs = append(list.Jobs, client.Load{
					ID: ledger.JobName(j.ID()), Analyst: j.Order().Analyst, State: stateOf(j),
					Shards: j.Contract().Shards, Screened: j.Screened(), Runs: j.Runs(), Submitted: timeOf(j.Submitted()),
				})
			}
		}
		return list, nil
	})
}

func (s *server) cancelAnyJob(c *call) (any, error) {
	id, err := ledger.ParseJobName(c.PathValue("job"))
	if err == nil {
		_, err = s.do(c, &schema.Command{Op: &schema.Command_Cancel{Cancel: id}})
	}
	if err != nil {
		return nil, err
	}
	return s.listLoads(c)
}

func (s *server) revokeGateway(c *call) (any, error) {
	name := c.PathValue("name")
	if err := pki.CheckName(name); err != nil {
		return nil, invalid("%v", err)
	}
	// Otherwise one slip could leave nobody able to reach the pool.
	if name == pki.PeerOf(c.Request).Name {
		return nil, invalid("this request came through gateway %s: take it out of your config's gateways, and ask through another", name)
	}
	if err := s.noteKeys(c.Context()); err != nil {
		return nil, err
	}
	return s.commandPool(c, &schema.Command{Op: &schema.Command_RevokeGateway{RevokeGateway: name}})
}

// maxAuditEntries is years of a busy pool's log, and about 100 MB.
const maxAuditEntries = 1_000_000

func (s *server) getAuditLog(c *call) (any, error) {
	limit, err := c.number("limit", maxAuditEntries)
	if err != nil {
		return nil, err
	}
	log, keep := client.AuditLog{Entries: []client.AuditEntry{}}, cmp.Or(int(limit), defaultPageSize)
	err = s.node.Replica().Store().Scan(ledger.AuditPrefix(), func(_, value []byte) error {
		var entry schema.AuditEntry
		err := entry.UnmarshalVT(value)
		log.Entries = append(log.Entries[max(0, len(log.Entries)+1-keep):], client.AuditEntry{Time: timeOf(entry.Time), Actor: entry.Actor, Action: entry.Action})
		return err
	})
	return log, err
}

// note adds a line to the audit log for what is no command of the ledger. It
// comes before the deed, which may end this node's leadership.
func (s *server) note(c *call, format string, args ...any) error {
	_, err := s.commit(c, &schema.Command{Origin: c.origin(nil), Op: &schema.Command_Note{Note: fmt.Sprintf(format, args...)}})
	return err
}

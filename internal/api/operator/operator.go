// Package operator has the requests by which operators see and run a pool: its settings, accounts, invitations, workers,
// coordinators and keys. None of them shows what a job computes.
package operator

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/hex"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/api/exchange"
	"github.com/tidepool-compute/tidepool/internal/api/gate"
	"github.com/tidepool-compute/tidepool/internal/api/refuse"
	"github.com/tidepool-compute/tidepool/internal/api/show"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"golang.org/x/mod/semver"
)

// Keys are what a coordinator knows of the pool's.
type Keys struct {
	// Signing is the key that now checks seals, and History has the earlier ones too.
	Signing ed25519.PublicKey
	History pki.History
	// Authority is the certificate of the key that signs the nodes' certificates, as DER.
	Authority []byte
	// OfNodes, if set, says which keys the nodes that are linked to this coordinator have.
	OfNodes func() []client.NodeKeys
}

// A Server is safe for concurrent use.
type Server struct {
	node        *coordinator.Coordinator
	gate        *gate.Gate
	keys        Keys
	fleet       reused[coordinator.Survey]
	workerPages reused[client.WorkerPage]
	owners      reused[[]coordinator.OwnerSurvey]
	// editing is held from reading an account to storing its changed copy, so that no edit undoes another.
	editing sync.Mutex
}

// New returns the server of one coordinator.
func New(node *coordinator.Coordinator, g *gate.Gate, keys Keys) *Server {
	return &Server{node: node, gate: g, keys: keys}
}

// A shorter heartbeat would flood gateways, and a longer one let NATs drop idle agents.
const (
	minHeartbeat = 20 * time.Millisecond
	maxHeartbeat = 5 * time.Minute
)

// GetPool answers GET /pool.
func (s *Server) GetPool(*gate.Call) (any, error) { return s.ReadPool() }

// ReadPool returns the pool's settings, its servers and its counts of jobs.
func (s *Server) ReadPool() (client.Pool, error) {
	view := client.Pool{
		Key:          hex.EncodeToString(s.keys.Signing),
		Coordinators: ViewCoordinators(s.node.Replica().Status()),
		Jobs:         map[client.State]int{},
	}
	addDisks(view.Coordinators, s.node.Objects().Reports())
	view.Keepers = slices.Sorted(maps.Keys(s.node.AddedKeepers()))
	view.LoggedBytes = s.node.Health().LoggedBytes
	return gate.Read(s.gate, func(l *ledger.Ledger) (client.Pool, error) {
		record := l.Pool()
		view.Epoch, view.Halted, view.Rules = record.Epoch, record.Halted, record.Rules
		view.OldestAgent, view.IdleChecks = record.OldestAgent, !record.ChecksOff
		view.RevokedGateways = slices.Clone(record.RevokedGateways)
		view.HeartbeatSeconds = cmp.Or(float64(record.HeartbeatMs)/1000, coordinator.DefaultHeartbeat.Seconds())
		counts := l.JobCounts()
		for state, jobs := range counts.InState {
			if state != schema.State_STATE_DELETED {
				view.Jobs[show.States[state]] = jobs
			}
		}
		view.Jobs[client.Running], view.Jobs[client.Paused] = view.Jobs[client.Running]-counts.Paused, counts.Paused
		maps.DeleteFunc(view.Jobs, func(_ client.State, jobs int) bool { return jobs == 0 })
		return view, nil
	})
}

// commandPool commits a command, and answers with the pool.
func (s *Server) commandPool(c *gate.Call, command *schema.Command) (any, error) {
	if _, err := c.Do(command); err != nil {
		return nil, err
	}
	return s.GetPool(c)
}

// ChangePool answers PATCH /pool.
func (s *Server) ChangePool(c *gate.Call, change client.PoolChange) (any, error) {
	if on := change.IdleChecks; on != nil {
		if change.OldestAgent != nil || change.HeartbeatSeconds != 0 {
			return nil, refuse.Invalid("change the idle checks in a request of their own")
		}
		return s.commandPool(c, &schema.Command{Op: &schema.Command_ChecksOff{ChecksOff: !*on}})
	}
	if change.OldestAgent != nil {
		return s.setOldestAgent(c, change)
	}
	if change.HeartbeatSeconds < minHeartbeat.Seconds() || change.HeartbeatSeconds > maxHeartbeat.Seconds() {
		return nil, refuse.Invalid("the heartbeat is %g seconds, but must be from %v to %v", change.HeartbeatSeconds, minHeartbeat, maxHeartbeat)
	}
	return s.commandPool(c, &schema.Command{Op: &schema.Command_HeartbeatMs{HeartbeatMs: uint32(math.Round(1000 * change.HeartbeatSeconds))}})
}

func (s *Server) setOldestAgent(c *gate.Call, change client.PoolChange) (any, error) {
	switch version := *change.OldestAgent; {
	case change.HeartbeatSeconds != 0:
		return nil, refuse.Invalid("change the heartbeat and the oldest agent in two requests")
	case version != "" && !semver.IsValid(version) || len(version) > wire.MaxLabelBytes:
		return nil, refuse.Invalid("the oldest agent is %.40q, but must be a version such as v0.3.0", version)
	}
	return s.commandPool(c, &schema.Command{Op: &schema.Command_OldestAgent{OldestAgent: *change.OldestAgent}})
}

// RaiseEpoch answers POST /pool/epoch.
func (s *Server) RaiseEpoch(c *gate.Call) (any, error) {
	secret := make([]byte, ledger.SecretBytes)
	rand.Read(secret)
	command := &schema.Command{Op: &schema.Command_NewEpoch{NewEpoch: secret}}
	forks, err := gate.Read(s.gate, func(l *ledger.Ledger) (bool, error) { return l.TakesForks(), nil })
	if err != nil {
		return nil, err
	} else if forks {
		command.Fork = &schema.Fork{RetiredKeys: s.keys.History.Retired()}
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

// ListLoads answers GET /pool/jobs.
func (s *Server) ListLoads(*gate.Call) (any, error) {
	return gate.Read(s.gate, func(l *ledger.Ledger) (any, error) {
		list := client.LoadList{Jobs: []client.Load{}}
		for _, j := range l.OpenJobs() {
			if j.Running() {
				list.Jobs = append(list.Jobs, client.Load{
					ID: ledger.JobName(j.ID()), Analyst: j.Order().Analyst, State: show.State(j),
					Shards: j.Contract().Shards, Screened: j.Screened(), Runs: j.Runs(), Submitted: show.Time(j.Submitted()),
				})
			}
		}
		return list, nil
	})
}

// CancelAnyJob answers POST /pool/jobs/{job}/cancel.
func (s *Server) CancelAnyJob(c *gate.Call) (any, error) {
	id, err := ledger.ParseJobName(c.PathValue("job"))
	if err == nil {
		_, err = c.Do(&schema.Command{Op: &schema.Command_Cancel{Cancel: id}})
	}
	if err != nil {
		return nil, err
	}
	return s.ListLoads(c)
}

// RevokeGateway answers DELETE /gateways/{name}.
func (s *Server) RevokeGateway(c *gate.Call) (any, error) {
	name := c.PathValue("name")
	if err := pki.CheckName(name); err != nil {
		return nil, refuse.Invalid("%v", err)
	}
	// Otherwise one slip could leave nobody able to reach the pool.
	if name == pki.PeerOf(c.Request).Name {
		return nil, refuse.Invalid("this request came through gateway %s: take it out of your config's gateways, and ask through another", name)
	}
	return s.commandPool(c, &schema.Command{Op: &schema.Command_RevokeGateway{RevokeGateway: name}})
}

// maxAuditEntries is years of a busy pool's log, and about 100 MB.
const maxAuditEntries = 1_000_000

// GetAuditLog answers GET /audit.
func (s *Server) GetAuditLog(c *gate.Call) (any, error) {
	limit, err := c.Number("limit", maxAuditEntries)
	if err != nil {
		return nil, err
	}
	log, keep := client.AuditLog{Entries: []client.AuditEntry{}}, cmp.Or(int(limit), exchange.DefaultPageSize)
	err = s.node.Replica().Store().Scan(ledger.AuditPrefix(), func(_, value []byte) error {
		var entry schema.AuditEntry
		err := entry.UnmarshalVT(value)
		log.Entries = append(log.Entries[max(0, len(log.Entries)+1-keep):], client.AuditEntry{Time: show.Time(entry.Time), Actor: entry.Actor, Action: entry.Action})
		return err
	})
	return log, err
}

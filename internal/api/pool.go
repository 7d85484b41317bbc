package api

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/hex"
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/mod/semver"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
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
	return read(s, func(l *ledger.Ledger, _ *dispatch.Dispatcher) (client.Pool, error) {
		record := l.Pool()
		view.Epoch, view.Halted, view.Rules = record.Epoch, record.Halted, record.Rules
		view.OldestAgent = record.OldestAgent
		view.RevokedGateways = slices.Clone(record.RevokedGateways)
		view.HeartbeatSeconds = cmp.Or(float64(record.HeartbeatMs)/1000, coordinator.DefaultHeartbeat.Seconds())
		for _, j := range l.Jobs() {
			if j.State() != schema.State_STATE_DELETED {
				view.Jobs[stateOf(j)]++
			}
		}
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

func (s *server) setHeartbeat(c *call) (any, error) {
	var change client.PoolChange
	if err := c.decode(&change); err != nil {
		return nil, err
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
	secret := make([]byte, ledger.SecretBytes)
	rand.Read(secret)
	return s.commandPool(c, &schema.Command{Op: &schema.Command_NewEpoch{NewEpoch: secret}})
}

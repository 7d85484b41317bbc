package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"
)

// Pool is the state of the pool's own machines.
type Pool struct {
	// Epoch names the pool's timeline, and rises with each restore. Receipts from earlier epochs bind the pool no more.
	Epoch uint64 `json:"epoch"`
	// Halted says why the pool has stopped, if it has.
	Halted           string  `json:"halted,omitempty"`
	HeartbeatSeconds float64 `json:"heartbeat_seconds"`
	// OldestAgent is the oldest version that may take work, if the operator has set one.
	OldestAgent string `json:"oldest_agent,omitempty"`
	// IdleChecks says that idle machines check sealed jobs, as they do unless the operator has turned that off.
	IdleChecks bool `json:"idle_checks"`
	// Rules is the version of the rules in force. The pool raises it once every coordinator has been upgraded.
	Rules uint32 `json:"rules"`
	// Key is the public key that signs exports and receipts, in hex.
	Key          string        `json:"key"`
	Coordinators []Coordinator `json:"coordinators"`
	// Keepers names the added keepers that the leader hears.
	Keepers []string `json:"keepers,omitempty"`
	// RevokedGateways can no longer reach the coordinators.
	RevokedGateways []string `json:"revoked_gateways,omitempty"`
	// Jobs counts all analysts' jobs.
	Jobs map[State]int `json:"jobs"`
	// LoggedBytes is how much the leader has put through the replicated log for jobs since it started.
	LoggedBytes uint64 `json:"logged_bytes"`
}

// Coordinator is one member of the replicated group, as the leader sees it.
type Coordinator struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	// Role is "leader", "follower", or "learner" while it catches up.
	Role string `json:"role"`
	// Behind says that it has yet to catch up with the leader.
	Behind    bool `json:"behind,omitempty"`
	Reachable bool `json:"reachable"`
	// Rules is the newest version of the rules that its program supports, or zero while the leader does not hear it.
	Rules uint32 `json:"rules,omitempty"`
	// Disk is nil while the leader does not hear it.
	Disk *Disk `json:"disk,omitempty"`
}

// Disk is the one that holds a coordinator's data folder.
type Disk struct {
	TotalBytes uint64 `json:"total_bytes"`
	FreeBytes  uint64 `json:"free_bytes"`
	// ObjectBytes is the bulk data that it holds. In a pool with a bucket, the leader's is the bucket's.
	ObjectBytes uint64 `json:"object_bytes"`
}

// NewCoordinator describes a coordinator to add.
type NewCoordinator struct {
	Name    string `json:"name"`
	Address string `json:"address"`
}

// PoolChange changes one of the pool's settings.
type PoolChange struct {
	HeartbeatSeconds float64 `json:"heartbeat_seconds,omitempty"`
	OldestAgent      *string `json:"oldest_agent,omitempty"`
	IdleChecks       *bool   `json:"idle_checks,omitempty"`
}

// Severity says how soon a finding needs an operator.
type Severity string

// The severities.
const (
	Fine    Severity = "ok"
	Warning Severity = "warning"
	Problem Severity = "problem"
)

// A Finding is the outcome of one check, with a remedy if it needs one.
type Finding struct {
	Severity Severity `json:"severity"`
	Subject  string   `json:"subject"`
	Message  string   `json:"message"`
}

// Diagnosis is the findings of all checks.
type Diagnosis struct {
	Findings []Finding `json:"findings"`
	// Date is what most of the coordinators' clocks say.
	Date time.Time `json:"date,omitzero"`
}

// AuditEntry records who did what.
type AuditEntry struct {
	Time   time.Time `json:"time"`
	Actor  string    `json:"actor"`
	Action string    `json:"action"`
}

// AuditLog is the latest entries, oldest first.
type AuditLog struct {
	Entries []AuditEntry `json:"entries"`
}

// Pool returns the pool's state. It is for operators, as are all calls that return a [Pool].
func (c *Client) Pool(ctx context.Context) (Pool, error) {
	return call[Pool](ctx, c, request{method: http.MethodGet, path: "/pool"})
}

// SetHeartbeat sets how often agents send a heartbeat, and so how soon a silent one's work is reissued.
func (c *Client) SetHeartbeat(ctx context.Context, every time.Duration) (Pool, error) {
	return call[Pool](ctx, c, request{method: http.MethodPatch, path: "/pool", body: PoolChange{HeartbeatSeconds: every.Seconds()}})
}

// SetIdleChecks says whether idle machines check sealed jobs. Rechecks after a catch go on either way.
func (c *Client) SetIdleChecks(ctx context.Context, on bool) (Pool, error) {
	return call[Pool](ctx, c, request{method: http.MethodPatch, path: "/pool", body: PoolChange{IdleChecks: &on}})
}

// SetOldestAgent turns away agents older than a version such as "v0.3.0", at once. An empty one admits all.
func (c *Client) SetOldestAgent(ctx context.Context, version string) (Pool, error) {
	return call[Pool](ctx, c, request{method: http.MethodPatch, path: "/pool", body: PoolChange{OldestAgent: &version}})
}

// NewEpoch accepts that the pool was rolled back. It ends a halt, and voids all receipts and leases.
func (c *Client) NewEpoch(ctx context.Context) (Pool, error) {
	return call[Pool](ctx, c, request{method: http.MethodPost, path: "/pool/epoch"})
}

// AddCoordinator admits a coordinator, which votes once it has caught up.
func (c *Client) AddCoordinator(ctx context.Context, coordinator NewCoordinator) (Pool, error) {
	return call[Pool](ctx, c, request{method: http.MethodPost, path: "/coordinators", body: coordinator, lively: true})
}

// RemoveCoordinator takes a coordinator out of the group. It is refused until most of the rest hold every object.
func (c *Client) RemoveCoordinator(ctx context.Context, name string) (Pool, error) {
	return c.removeCoordinator(ctx, name, false)
}

// RemoveCoordinatorAcceptingLoss is for one whose disk is gone for good. Objects that only it held
// are lost, and those that the rest have no room for keep fewer copies.
func (c *Client) RemoveCoordinatorAcceptingLoss(ctx context.Context, name string) (Pool, error) {
	return c.removeCoordinator(ctx, name, true)
}

func (c *Client) removeCoordinator(ctx context.Context, name string, acceptLoss bool) (Pool, error) {
	// A leader that removes itself may not live to answer, or to keep the request's id.
	before, err := c.Pool(ctx)
	if err != nil {
		return Pool{}, err
	}
	existed := slices.ContainsFunc(before.Coordinators, func(member Coordinator) bool { return member.Name == name })
	path := "/coordinators" + segment(name) + query("accept_loss", acceptLoss)
	if err := c.do(ctx, request{method: http.MethodDelete, path: path, removes: existed, lively: true}); err != nil {
		return Pool{}, err
	}
	return c.Pool(ctx)
}

// ReplaceCoordinator adds a coordinator, waits for as long as it takes to catch
// up, and then removes the old one. If it is interrupted, call it again.
func (c *Client) ReplaceCoordinator(ctx context.Context, old string, coordinator NewCoordinator) (Pool, error) {
	pool, err := c.Pool(ctx)
	if err != nil {
		return Pool{}, err
	}
	if old == coordinator.Name {
		return Pool{}, errors.New("to replace a coordinator under its own name, just start it on the new machine with an empty data folder")
	}
	if !slices.ContainsFunc(pool.Coordinators, func(member Coordinator) bool { return member.Name == old }) {
		return Pool{}, fmt.Errorf("no coordinator is named %q", old)
	}
	votes := func(member Coordinator) bool { return member.Name == coordinator.Name && member.Role != "learner" }
	if pool, err = c.AddCoordinator(ctx, coordinator); err != nil {
		return Pool{}, err
	}
	for !slices.ContainsFunc(pool.Coordinators, votes) {
		pause(ctx)
		if pool, err = c.Pool(ctx); err != nil && !errors.Is(err, ErrUnavailable) {
			return Pool{}, err
		}
	}
	return c.RemoveCoordinator(ctx, old)
}

// Drain returns once a coordinator does not lead, so that stopping it costs no fail-over.
func (c *Client) Drain(ctx context.Context, name string) (Pool, error) {
	return call[Pool](ctx, c, request{method: http.MethodPost, path: "/coordinators" + segment(name) + "/drain"})
}

// RevokeGateway shuts a gateway out for good. It must be asked through another gateway.
func (c *Client) RevokeGateway(ctx context.Context, name string) (Pool, error) {
	return call[Pool](ctx, c, request{method: http.MethodDelete, path: "/gateways" + segment(name)})
}

// AuditLog returns the last limit entries.
func (c *Client) AuditLog(ctx context.Context, limit int) (AuditLog, error) {
	return call[AuditLog](ctx, c, request{method: http.MethodGet, path: "/audit" + query("limit", limit), bulk: true})
}

// A Load is what an operator may know of a job: whose it is and what it asks of the fleet, but not what it is about.
type Load struct {
	ID        string    `json:"job"`
	Analyst   string    `json:"analyst"`
	State     State     `json:"state"`
	Shards    uint64    `json:"shards"`
	Screened  uint64    `json:"screened"`
	Runs      uint64    `json:"runs"`
	Submitted time.Time `json:"submitted"`
}

// LoadList is all jobs that have not ended, oldest first.
type LoadList struct {
	Jobs []Load `json:"jobs"`
}

// Loads lists every analyst's running and paused jobs. It is for operators.
func (c *Client) Loads(ctx context.Context) (LoadList, error) {
	return call[LoadList](ctx, c, request{method: http.MethodGet, path: "/pool/jobs"})
}

// CancelAny stops any analyst's job for good, and lists those that are left. It is for operators.
func (c *Client) CancelAny(ctx context.Context, id string) (LoadList, error) {
	return call[LoadList](ctx, c, request{method: http.MethodPost, path: "/pool" + jobPath(id) + "/cancel"})
}

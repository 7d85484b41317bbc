package client

import (
	"context"
	"fmt"
	"net/http"
	"time"
)

// Standing is how far the pool trusts a worker.
type Standing string

// The standings.
const (
	Novice  Standing = "novice"
	Trusted Standing = "trusted"
	Caught  Standing = "caught"
	Banned  Standing = "banned"
)

// Worker is one enrolled identity. Its name, version and platform are its own claims.
type Worker struct {
	ID uint32 `json:"id"`
	// Key is the machine's public key in hex. It outlives a restore, which the id may not.
	Key      string    `json:"key,omitempty"`
	Name     string    `json:"name"`
	Owner    string    `json:"owner"`
	Group    string    `json:"group,omitempty"`
	Joined   time.Time `json:"joined,omitzero"`
	Standing Standing  `json:"standing"`
	// Vouched says that the operator vouches for it, so that it settles disputes.
	Vouched bool `json:"vouched,omitempty"`
	// Unconfirmed is what it had before a restore or a rollback, and gets back with [Client.Confirm].
	Unconfirmed *Unconfirmed `json:"unconfirmed,omitempty"`
	// Why explains the standing in words.
	Why             string `json:"why"`
	ConfirmedShards uint64 `json:"confirmed_shards"`
	DroppedLeases   uint64 `json:"dropped_leases"`
	// Slips counts its wrong answers that cost it nothing more, because the whole fleet gave many.
	Slips    uint64    `json:"slips,omitempty"`
	Verdicts []Verdict `json:"verdicts,omitempty"`
	// Speed is measured on confirmed work, against an ordinary worker's 1.
	Speed     float64 `json:"speed"`
	Connected bool    `json:"connected"`
	Slots     int     `json:"slots,omitempty"`
	Version   string  `json:"version,omitempty"`
	Platform  string  `json:"platform,omitempty"`
}

// Unconfirmed are the rights of a worker that lost writes may have taken away.
type Unconfirmed struct {
	Vouched bool   `json:"vouched,omitempty"`
	Group   string `json:"group,omitempty"`
	// Pardoned says that a ban of it had been lifted. It is shut out again meanwhile.
	Pardoned bool `json:"pardoned,omitempty"`
}

// A Verdict is a block on which a worker was outvoted.
type Verdict struct {
	Job        string    `json:"job"`
	FirstShard uint64    `json:"first_shard"`
	Shards     uint64    `json:"shards"`
	Time       time.Time `json:"time"`
}

// WorkerPage is some of the workers, in the order in which they joined.
type WorkerPage struct {
	Workers []Worker `json:"workers"`
	// Next, if not empty, is the [WorkerFilter.After] of the next page.
	Next string `json:"next,omitempty"`
}

// WorkerFilter chooses workers to list. Empty fields choose all.
type WorkerFilter struct {
	Standing Standing
	Owner    string
	After    string
	Limit    int
}

// Fleet is the workers in figures.
type Fleet struct {
	Enrolled  int `json:"enrolled"`
	Connected int `json:"connected"`
	// Standings counts enrolled workers. All that follows counts connected ones.
	Standings map[Standing]int `json:"standings"`
	Owners    int              `json:"owners"`
	Slots     int              `json:"slots"`
	Busy      int              `json:"busy"`
	Versions  map[string]int   `json:"versions"`
	Platforms map[string]int   `json:"platforms"`
}

// Fleet returns the fleet's figures. Any account may ask.
func (c *Client) Fleet(ctx context.Context) (Fleet, error) {
	return call[Fleet](ctx, c, request{method: http.MethodGet, path: "/fleet"})
}

// Workers lists workers. It is for operators, as are the other calls on workers.
func (c *Client) Workers(ctx context.Context, f WorkerFilter) (WorkerPage, error) {
	path := "/workers" + query("standing", f.Standing, "owner", f.Owner, "after", f.After, "limit", f.Limit)
	return call[WorkerPage](ctx, c, request{method: http.MethodGet, path: path})
}

// Worker returns one worker's record.
func (c *Client) Worker(ctx context.Context, id uint32) (Worker, error) {
	return call[Worker](ctx, c, request{method: http.MethodGet, path: fmt.Sprintf("/workers/%d", id)})
}

// Ban shuts a worker out, and voids its votes. Sealed jobs that rested on them are checked again.
func (c *Client) Ban(ctx context.Context, id uint32) (Worker, error) {
	return call[Worker](ctx, c, request{method: http.MethodPut, path: fmt.Sprintf("/workers/%d/ban", id)})
}

// Unban lets a banned worker back in.
func (c *Client) Unban(ctx context.Context, id uint32) (Worker, error) {
	return call[Worker](ctx, c, request{method: http.MethodDelete, path: fmt.Sprintf("/workers/%d/ban", id)})
}

// BanKey is [Client.Ban] for the machine with a [Worker.Key]. The pool need not know it, as it may not after a restore.
func (c *Client) BanKey(ctx context.Context, key string) (Worker, error) {
	return call[Worker](ctx, c, request{method: http.MethodPut, path: "/workers" + segment(key) + "/ban"})
}

// UnbanKey lifts the ban on the machine with a [Worker.Key].
func (c *Client) UnbanKey(ctx context.Context, key string) (Worker, error) {
	return call[Worker](ctx, c, request{method: http.MethodDelete, path: "/workers" + segment(key) + "/ban"})
}

// Vouch says that the operator answers for a worker. Its votes settle disputes, and serve jobs that ask for them.
func (c *Client) Vouch(ctx context.Context, id uint32) (Worker, error) {
	return call[Worker](ctx, c, request{method: http.MethodPut, path: fmt.Sprintf("/workers/%d/vouch", id)})
}

// Unvouch makes a worker an ordinary volunteer again. Only a ban voids the votes that it has cast.
func (c *Client) Unvouch(ctx context.Context, id uint32) (Worker, error) {
	return call[Worker](ctx, c, request{method: http.MethodDelete, path: fmt.Sprintf("/workers/%d/vouch", id)})
}

// UnconfirmedWorkers lists, on one page, those that [Client.Confirm] would give something back.
func (c *Client) UnconfirmedWorkers(ctx context.Context) (WorkerPage, error) {
	return call[WorkerPage](ctx, c, request{method: http.MethodGet, path: "/workers/unconfirmed"})
}

// Confirm gives a worker back what it has [Worker.Unconfirmed].
func (c *Client) Confirm(ctx context.Context, id uint32) (Worker, error) {
	return call[Worker](ctx, c, request{method: http.MethodPut, path: fmt.Sprintf("/workers/%d/confirmation", id)})
}

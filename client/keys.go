package client

import (
	"context"
	"net/http"
	"time"
)

// NodeKeys says which of the pool's keys a running node has.
type NodeKeys struct {
	Name string `json:"name"`
	// Role is "coordinator", "gateway" or "keeper".
	Role string `json:"role"`
	// Keys is the same for nodes whose folders are from the same step of `tidepool replace-keys`.
	// It is empty for a coordinator that the leader does not hear.
	Keys string `json:"keys"`
}

// NodeKeysList has every coordinator, and the gateways and keepers that the leader hears.
type NodeKeysList struct {
	Nodes []NodeKeys `json:"nodes"`
	// Now is by the leader's clock. So are the others, unless a seal's date lies beyond them:
	// the leader's key has signed nothing before NewFrom, and no other key anything after OldUntil.
	Now      time.Time `json:"now"`
	NewFrom  time.Time `json:"new_from"`
	OldUntil time.Time `json:"old_until"`
}

// NodeKeys tells how far a replacement of the pool's keys has come.
func (c *Client) NodeKeys(ctx context.Context) (NodeKeysList, error) {
	return call[NodeKeysList](ctx, c, request{method: http.MethodGet, path: "/pool/keys", lively: true})
}

package client

import (
	"context"
	"net/http"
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
}

// NodeKeys tells how far a replacement of the pool's keys has come.
func (c *Client) NodeKeys(ctx context.Context) (NodeKeysList, error) {
	return call[NodeKeysList](ctx, c, request{method: http.MethodGet, path: "/pool/keys"})
}

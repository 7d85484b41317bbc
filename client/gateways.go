package client

import (
	"context"
	"net/http"
)

// RevokeGateway shuts a gateway out for good. It must be asked through another gateway.
func (c *Client) RevokeGateway(ctx context.Context, name string) (Pool, error) {
	return call[Pool](ctx, c, request{method: http.MethodDelete, path: "/gateways" + segment(name)})
}

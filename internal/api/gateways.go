package api

import (
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func (s *server) revokeGateway(c *call) (any, error) {
	name := c.PathValue("name")
	if err := pki.CheckName(name); err != nil {
		return nil, invalid("%v", err)
	}
	// Otherwise one slip could leave nobody able to reach the pool.
	if name == pki.PeerOf(c.Request).Name {
		return nil, invalid("this request came through gateway %s: take it out of your config's gateways, and ask through another", name)
	}
	return s.commandPool(c, &schema.Command{Op: &schema.Command_RevokeGateway{RevokeGateway: name}})
}

package coordinator

import "slices"

// GatewayRevoked reports whether an operator has shut the gateway out, as far as this coordinator knows.
func (c *Coordinator) GatewayRevoked(name string) (revoked bool) {
	c.locked(func() { revoked = slices.Contains(c.core.Ledger().Pool().RevokedGateways, name) })
	return revoked
}

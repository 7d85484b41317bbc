package pki

import (
	"crypto/x509"
	"fmt"
)

// A drill is a copy of a pool that runs beside it, with the same keys, to try a backup. Its coordinators say so in
// their certificates, and a node speaks only with coordinators of its own kind. So no address can mix the two.

// drillPrefix goes before the role, which earlier releases then refuse too.
const drillPrefix = "drill-"

// JoinDrill makes the node one of a drill. Call it before any TLS configuration is in use.
func (id *Identity) JoinDrill() { id.drill = true }

// NewDrillCoordinator is [Authority.NewIdentity] for a coordinator of a drill.
func (a *Authority) NewDrillCoordinator(name string) (*Identity, error) {
	identity, err := a.NewIdentity(drillPrefix+Coordinator, name)
	if err == nil {
		identity.JoinDrill()
	}
	return identity, err
}

// PoolName stands for the node's pool in its notes, so that those of a drill or of other keys do not count.
func (id *Identity) PoolName() string {
	if id.drill {
		return drillPrefix + string(id.FirstPin())
	}
	return string(id.FirstPin())
}

func (id *Identity) checkDrill(leaf *x509.Certificate) error {
	switch peer := peerOf(leaf); {
	case peer.Role != Coordinator || peer.Drill == id.drill:
		return nil
	case peer.Drill:
		return fmt.Errorf("%w: %s belongs to a drill, and this node's settings lack `drill = true`", ErrUntrusted, peer.Name)
	default:
		return fmt.Errorf("%w: this node belongs to a drill, and the settings of %s lack `drill = true`", ErrUntrusted, peer.Name)
	}
}

package replica

import (
	"context"
	"errors"
	"slices"
)

// Copies of the newest disks have the same bytes as copies from before the group went on without them. So they
// never decide between the two. A minority rejoins, and a majority waits until an operator answers for them.

var errUnheard = errors.New("it has yet to hear from the other coordinators")

// GoOnFromCopies is an operator's word that this member's copied files are the newest that there are, and so are those
// of its fellows. Each of those first gets the chance to find it old. It returns nil once the files are no longer
// in doubt as copies, whichever way that has ended: until then call it again.
//
// The group keeps its epoch. So if the operator is wrong, a receipt or a later disk still shows that.
func (n *Node) GoOnFromCopies(fellows []string) (err error) {
	n.do(func() {
		if n.recover(); n.standing() != Copied {
			return
		}
		err = errUnheard
		unheard := func(name string) bool { return name != n.cfg.Name && !n.present(n.peerNamed(name)) }
		if n.moving || n.stopped != nil || slices.ContainsFunc(fellows, unheard) {
			return
		}
		n.cfg.Logger.Warn("an operator has let the pool go on from copies of its data folders")
		n.moving, n.fromCopies, n.wentBack = true, true, false
		n.state.Doubt = noDoubt
		n.addWrite(write{sync: true, then: n.resume})
	})
	return err
}

// GoOnFromCopies is [Node.GoOnFromCopies], and waits until that is done.
func (h *Host) GoOnFromCopies(ctx context.Context, fellows []string) error {
	return h.insist(ctx, func() error { return h.node.GoOnFromCopies(fellows) })
}

// voters returns where each voting seat is heard now, which for a group that has moved is not where its roster says.
func (n *Node) voters() map[string]string {
	addresses := map[string]string{}
	for _, s := range n.newest.Seats {
		switch p := n.peerNamed(s.Name); {
		case s.Voter == 0:
		case s.Name == n.cfg.Name:
			addresses[s.Name] = n.cfg.Address
		case n.heardLately(p):
			addresses[s.Name] = p.address
		default:
			addresses[s.Name] = s.Address
		}
	}
	return addresses
}

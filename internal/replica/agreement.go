package replica

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/tidepool-compute/tidepool/internal/replica/folder"
	"github.com/tidepool-compute/tidepool/internal/replica/protocol"
)

// Members tell each other which version of the machine's rules they support, and package agreement compares digests of its state.
// Here is what becomes of a member whose state is not the majority's.

// FirstVersion is what a member supports if its hello names no version.
const FirstVersion = 1

// maxDifferences ends the rebuilding. A state that differs again soon after it was
// copied from the leader shows a fault in the program or the machine, which no copy mends.
const maxDifferences = 2

var errDiffered = errors.New("its state differs from that of most coordinators")

// AllSupport reports whether every member is known to support a version. One that
// is down is not, since it may come back with any program. But a seat that no disk has filled holds nobody back.
func (s Status) AllSupport(version uint32) bool {
	return !slices.ContainsFunc(s.Members, func(m Member) bool { return m.Version < version && (m.ID != 0 || m.Version != 0) })
}

// describe adds what this member knows of another's program and state.
func (n *Node) describe(m *Member) {
	if m.Name == n.cfg.Name {
		m.Version, m.Differences = n.cfg.Version, n.differences
	} else if p := n.peers.Named(m.Name); n.peers.Present(p) {
		m.Version, m.Differences, m.Behind = max(p.Hello.Version, FirstVersion), p.Hello.Differences, p.Hello.Behind
		m.Disagrees = n.digests.DisagreesWith(p)
	}
}

func (n *Node) noteFingerprints(owner *raft.RawNode, latest []protocol.Fingerprint) {
	if owner != n.raft || len(latest) == 0 {
		return
	}
	n.digests.Note(latest)
	n.compareStates()
}

func (n *Node) compareStates() {
	if index, outvoted := n.digests.Outvoted(); outvoted {
		n.foundDifferent(index)
	}
}

// Doubted reports that a peer's state differs from this member's, and no majority has this member's.
// Its machine should then show its state to no client.
func (n *Node) Doubted() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.digests.Doubted()
}

// AwaitsVerdict reports a doubt that an absent member may yet settle. Later digests would push those in question out.
func (s Status) AwaitsVerdict() bool {
	return s.Doubted && slices.ContainsFunc(s.Members, func(m Member) bool { return m.Voter && (!m.Reachable || m.Behind) })
}

// foundDifferent has the member rebuilt like one with an old disk. It votes again
// afterwards, which takes only a sound log. But it serves no more until it is
// restarted, since whatever made it differ may still be there.
func (n *Node) foundDifferent(index uint64) {
	why := fmt.Errorf("%w at log entry %d", errDiffered, index)
	if n.differences++; n.differences >= maxDifferences {
		why = fmt.Errorf("%w, even after it was rebuilt: check its program and its memory, and restart it", why)
	}
	n.cfg.Logger.Error("this coordinator serves no more clients", "because", why)
	n.state.Doubt = folder.DoubtDiffered
	n.addWrite(write{sync: true})
	n.condemn(why)
}

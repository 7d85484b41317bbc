package replica

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
)

// Raft makes the members' logs equal. Their machines stay equal only if each one
// makes the same of an entry, which another release, a bug or a flipped bit of
// memory would undo unseen. So members tell each other which version of the
// machine's rules they support, and compare digests of its state.

// FirstVersion is what a member supports if its hello names no version.
const FirstVersion = 1

// NotUnderstood is a result of [Machine.Apply] that stops the member, before the
// entry. Skipping the entry would leave it with a state of its own.
type NotUnderstood struct{ Reason error }

// A Digest is a result of [Machine.Apply] that sums up the machine's state, and
// must be the same on every member. The machine chooses at which entries.
type Digest uint64

// A Fingerprint is the Digest that one member got at one entry.
type Fingerprint struct {
	Index  uint64 `json:"index"`
	Digest Digest `json:"digest,string"`
}

const (
	// keptFingerprints is how far a member may lag, in digests, and still be compared.
	keptFingerprints = 8
	// maxDifferences ends the rebuilding. A state that differs again soon after it was
	// copied from the leader shows a fault in the program or the machine, which no copy mends.
	maxDifferences = 2
)

var errDiffered = errors.New("its state differs from that of most coordinators")

// AllSupport reports whether every member is known to support a version. One that
// is down is not, since it may come back with any program. But a seat that no disk has filled holds nobody back.
func (s Status) AllSupport(version uint32) bool {
	return !slices.ContainsFunc(s.Members, func(m Member) bool { return m.Version < version && (m.ID != 0 || m.Version != 0) })
}

// describe adds what this member knows of another's program, clock and state.
func (n *Node) describe(m *Member) {
	if p := n.peerNamed(m.Name); p != nil {
		m.Clock = p.clock
	}
	if m.Name == n.cfg.Name {
		m.Version, m.Differences = n.cfg.Version, n.differences
	} else if p := n.peerNamed(m.Name); n.present(p) {
		m.Version, m.Differences, m.Behind = max(p.hello.Version, FirstVersion), p.hello.Differences, p.hello.Behind
		m.Disagrees = slices.ContainsFunc(n.fingerprints, func(own Fingerprint) bool {
			digest, known := n.digestOf(p, own.Index)
			return known && digest != own.Digest
		})
	}
}

func (n *Node) noteFingerprints(owner *raft.RawNode, latest []Fingerprint) {
	if owner != n.raft || len(latest) == 0 {
		return
	}
	all := slices.Concat(n.fingerprints, latest) // a new slice, since hellos on their way hold the old one
	n.fingerprints = all[max(len(all)-keptFingerprints, 0):]
	n.compareStates()
}

func (n *Node) digestOf(p *peer, index uint64) (digest Digest, known bool) {
	if n.fellow(p, Fit) && n.forkWith(p) == 0 {
		for _, f := range p.hello.Fingerprints {
			if f.Index == index {
				return f.Digest, true
			}
		}
	}
	return 0, false
}

// compareStates gives up this member's disk if a majority of the voters agree on
// a digest that is not its own. So only a minority is ever given up. Two that
// disagree while the third is down both go on with the log, and are [Node.Doubted].
func (n *Node) compareStates() {
	for _, own := range n.fingerprints {
		for _, p := range n.peers {
			if theirs, known := n.digestOf(p, own.Index); known && theirs != own.Digest && n.mostHave(own.Index, theirs) {
				n.foundDifferent(own.Index)
				return
			}
		}
	}
}

// Doubted reports that a peer's state differs from this member's, and no majority has this member's.
// Its machine should then show its state to no client.
func (n *Node) Doubted() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.doubted()
}

func (n *Node) doubted() bool {
	return slices.ContainsFunc(n.fingerprints, func(own Fingerprint) bool {
		return slices.ContainsFunc(n.peers, func(p *peer) bool {
			theirs, known := n.digestOf(p, own.Index)
			return known && theirs != own.Digest && !n.mostHave(own.Index, own.Digest)
		})
	})
}

// AwaitsVerdict reports a doubt that an absent member may yet settle. Later digests would push those in question out.
func (s Status) AwaitsVerdict() bool {
	return s.Doubted && slices.ContainsFunc(s.Members, func(m Member) bool { return m.Voter && (!m.Reachable || m.Behind) })
}

func (n *Node) mostHave(index uint64, digest Digest) bool {
	return n.newest.majority(func(s Seat) bool {
		if s.Voter == n.state.ID {
			return slices.Contains(n.fingerprints, Fingerprint{index, digest})
		}
		p := n.peerNamed(s.Name)
		theirs, known := n.digestOf(p, index)
		return known && theirs == digest && p.stamp.ID == s.Voter
	})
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
	n.state.Doubt = doubtDiffered
	n.addWrite(write{sync: true})
	n.condemn(why)
}

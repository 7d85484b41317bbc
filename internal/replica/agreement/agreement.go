// Package agreement finds a member whose machine has another state than its peers'.
//
// Raft makes the members' logs equal. Their machines stay equal only if each makes the same of every entry, which another
// release, a bug or a flipped bit of memory would undo unseen. So each machine sums up its state at entries that all of
// them choose alike, and the members show each other those digests.
package agreement

import (
	"slices"

	"github.com/tidepool-compute/tidepool/internal/replica/peers"
	"github.com/tidepool-compute/tidepool/internal/replica/protocol"
	"github.com/tidepool-compute/tidepool/internal/replica/roster"
)

// kept is how far a member may lag, in digests, and still be compared.
const kept = 8

// A Checker has one member's latest digests, and compares them with those in its peers' hellos.
type Checker struct {
	peers  *peers.Table
	forked func(*peers.Peer) bool
	own    []protocol.Fingerprint // oldest first
}

// NewChecker takes a function that tells a peer with another history. Such a peer has applied other entries, so its digests prove nothing.
func NewChecker(table *peers.Table, forked func(*peers.Peer) bool) *Checker {
	return &Checker{peers: table, forked: forked}
}

// Note takes the machine's newest digests.
func (c *Checker) Note(latest []protocol.Fingerprint) {
	all := slices.Concat(c.own, latest) // a new slice, since hellos on their way hold the old one
	c.own = all[max(len(all)-kept, 0):]
}

// Own returns the digests for a hello.
func (c *Checker) Own() []protocol.Fingerprint { return c.own }

// Clear is for a machine that will be loaded afresh.
func (c *Checker) Clear() { c.own = nil }

// DisagreesWith reports that a peer has another digest than this member at some entry.
func (c *Checker) DisagreesWith(p *peers.Peer) bool {
	return slices.ContainsFunc(c.own, func(own protocol.Fingerprint) bool {
		theirs, known := c.digestOf(p, own.Index)
		return known && theirs != own.Digest
	})
}

// Outvoted finds an entry at which a majority of the voters agree on a digest that is not this member's.
// So only a minority is ever outvoted.
func (c *Checker) Outvoted() (index uint64, found bool) {
	for own, theirs := range c.differences {
		if c.mostHave(own.Index, theirs) {
			return own.Index, true
		}
	}
	return 0, false
}

// Doubted reports that a peer's digest differs from this member's, and no majority has this member's.
// That holds for both of two that disagree while the third is down.
func (c *Checker) Doubted() bool {
	for own := range c.differences {
		if !c.mostHave(own.Index, own.Digest) {
			return true
		}
	}
	return false
}

// differences yields each of this member's digests with each that a peer has in its place.
func (c *Checker) differences(yield func(own protocol.Fingerprint, theirs protocol.Digest) bool) {
	for _, own := range c.own {
		for _, p := range c.peers.All() {
			theirs, known := c.digestOf(p, own.Index)
			if known && theirs != own.Digest && !yield(own, theirs) {
				return
			}
		}
	}
}

func (c *Checker) digestOf(p *peers.Peer, index uint64) (digest protocol.Digest, known bool) {
	if c.peers.Is(p, protocol.Fit) && !c.forked(p) {
		for _, f := range p.Hello.Fingerprints {
			if f.Index == index {
				return f.Digest, true
			}
		}
	}
	return 0, false
}

func (c *Checker) mostHave(index uint64, digest protocol.Digest) bool {
	return c.peers.Roster().Majority(func(s roster.Seat) bool {
		if c.peers.IsOwnVote(s) {
			return slices.Contains(c.own, protocol.Fingerprint{Index: index, Digest: digest})
		}
		p := c.peers.Named(s.Name)
		theirs, known := c.digestOf(p, index)
		return known && theirs == digest && p.Stamp.ID == s.Voter
	})
}

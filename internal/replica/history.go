package replica

import (
	"cmp"
	"hash/crc32"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tidepool-compute/tidepool/internal/replica/wal"
)

// If most disks go back in time unseen, the group commits a second history. Raft cannot tell the two apart: it never
// looks below its commit index, takes any newer snapshot, and both may use the same term. So each member remembers
// where the reigns of its leaders began. Two members of one history agree on those, as far as both have come.

// A Reign is the applied entries of one term.
type Reign struct {
	From uint64 `json:"from"`
	Term uint64 `json:"term"`
	// Sum is that of its first entry for the machine, or 0 until there is one.
	Sum uint32 `json:"sum,omitempty"`
}

// keptReigns is how many elections a member may miss, and still be compared.
const keptReigns = 128

// A History is a member's latest reigns, oldest first, up to an entry that it knows to be committed.
type History struct {
	Reigns  []Reign `json:"reigns"`
	Through uint64  `json:"through"`
}

func (c checkpoint) history() History { return History{c.Reigns, c.Applied.Index} }

// noteReign takes the entry after the checkpoint. It changes no slice, since hellos on their way hold the old one.
func (c *checkpoint) noteReign(e *pb.Entry) {
	if e.GetTerm() != c.Applied.Term {
		c.Reigns = slices.Concat(c.Reigns[max(len(c.Reigns)+1-keptReigns, 0):], []Reign{{From: e.GetIndex(), Term: e.GetTerm()}})
	}
	if last := len(c.Reigns) - 1; last >= 0 && c.Reigns[last].Sum == 0 && e.GetType() == pb.EntryNormal && len(e.GetData()) > 0 {
		c.Reigns = slices.Clone(c.Reigns)
		c.Reigns[last].Sum = max(crc32.ChecksumIEEE(e.GetData()), 1)
	}
}

// since leaves out what another is known to share.
func (h History) since(other History) History {
	if last := len(other.Reigns) - 1; last >= 0 {
		h.Reigns = h.Reigns[max(slices.Index(h.Reigns, other.Reigns[last]), 0):]
	}
	return h
}

// compare is 0 unless the histories have forked. It is negative if the other cut a reign of this one short,
// or else has gone on to a later term, so that this one is most likely the one that the disks forgot.
func (h History) compare(other History) int {
	a, b := h.Reigns, other.Reigns
	for len(a) > 0 && len(b) > 0 {
		from := max(a[0].From, b[0].From)
		if from > min(h.Through, other.Through) {
			break
		}
		a, b = a[reignAt(a, from):], b[reignAt(b, from):]
		switch x, y := a[0], b[0]; {
		case x.From != y.From || x.Term != y.Term || x.Sum != y.Sum && x.Sum != 0 && y.Sum != 0:
			return cmp.Or(cmp.Compare(x.From, y.From), cmp.Compare(a[len(a)-1].Term, b[len(b)-1].Term), cmp.Compare(x.Term, y.Term), cmp.Compare(x.Sum, y.Sum))
		case len(b) == 1 || len(a) > 1 && a[1].From < b[1].From:
			a = a[1:]
		default:
			b = b[1:]
		}
	}
	return 0
}

// ForksFrom reports that the two have committed different entries at some index.
func (h History) ForksFrom(other History) bool { return h.compare(other) != 0 }

// overlaps reports that both tell of some entry, so that they can be compared.
func (h History) overlaps(other History) bool {
	return len(h.Reigns) > 0 && len(other.Reigns) > 0 && max(h.Reigns[0].From, other.Reigns[0].From) <= min(h.Through, other.Through)
}

func reignAt(reigns []Reign, index uint64) (at int) {
	for at+1 < len(reigns) && reigns[at+1].From <= index {
		at++
	}
	return at
}

// readHistory takes the history on from the store's checkpoint to all that the log knows to be committed.
// A disk in doubt applies none of that, and may yet be the only one that has it.
func (n *Node) readHistory() error {
	at, err := atCommit(n.applied, n.log, n.state)
	n.bootHistory = at.history()
	if n.state.Doubt == doubtCopied { // its roster says whom an operator must answer for
		n.learnRoster(at.Roster)
	}
	return err
}

// atCommit takes a checkpoint on through all that the log knows to be committed, without the machine.
func atCommit(at checkpoint, log *wal.Log, s state) (checkpoint, error) {
	at.KnownIn = max(at.KnownIn, s.Term)
	for last, _ := log.LastIndex(); at.Applied.Index < min(s.Commit, last); {
		entries, err := log.Entries(at.Applied.Index+1, min(s.Commit, last)+1, applyBytes)
		for _, e := range entries {
			if e.GetType() == pb.EntryConfChangeV2 && err == nil {
				_, err = at.noteChange(e)
			}
			at.noteReign(e)
			at.Applied = wal.Position{Index: e.GetIndex(), Term: e.GetTerm()}
		}
		if err != nil {
			return at, err
		}
	}
	return at, nil
}

func (n *Node) history() History {
	if n.bootHistory.Through > n.applied.Applied.Index {
		return n.bootHistory
	}
	return n.applied.history()
}

// forkWith is [History.compare] for a peer in this group. It goes by the last hello, however old, as the marks do.
func (n *Node) forkWith(p *peer) int {
	if p == nil || p.group != n.state.Group {
		return 0
	}
	return n.history().compare(p.hello.History)
}

// sharesHistory reports whether marks and rosters can be compared with the peer's. It
// shows enough of its history only once it has heard of this boot, which takes a moment.
func (n *Node) sharesHistory(p *peer) bool {
	return (n.present(p) || n.now >= graceTicks) && n.forkWith(p) == 0
}

// checkHistory makes this member a witness if the group follows another history, or is likely to.
func (n *Node) checkHistory() {
	for _, p := range n.peers {
		if fork := n.forkWith(p); fork != 0 && n.fellow(p, Fit) && (p.hello.Leads || fork < 0 && n.election.leader == raft.None) {
			n.bearWitness()
		}
	}
}

// bearWitness keeps the disk, whatever else is against it.
func (n *Node) bearWitness() {
	if n.standing() == Unfit && !n.witness() {
		n.condemned = errWitness
	}
	n.condemn(errWitness)
}

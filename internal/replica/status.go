package replica

import (
	"slices"
	"strings"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// A Role is what a member does now.
type Role string

// The roles. Only a leader and followers vote.
const (
	Waiting  Role = "waiting" // knows no leader, or is not yet admitted
	Learner  Role = "learner" // catching up
	Follower Role = "follower"
	Leader   Role = "leader"
)

// A Member is one disk's place in the group. A coordinator that loses its disk
// keeps its name, and comes back under a new id.
type Member struct {
	ID      uint64 `json:"id,string"`
	Name    string `json:"name"`
	Address string `json:"address"`
	Voter   bool   `json:"voter"`
	// Reachable says that the reporting member has just heard from this disk.
	Reachable bool `json:"reachable"`
	// Behind is what it says of itself, as in [Status].
	Behind bool `json:"behind,omitempty"`
	// Logged is the last entry that is on its disk. Only a leader knows that.
	Logged uint64 `json:"-"`
	// Version is the newest of the machine's rules that it supports, or zero while it is not heard.
	Version uint32 `json:"version,omitempty"`
	// Clock is what it last said of the date. It is zero for the reporting member.
	Clock ClockReading `json:"-"`
	// Differences counts the times since its start that its state was not the majority's.
	Differences int `json:"differences,omitempty"`
	// Damage names what is damaged in its store, if anything.
	Damage string `json:"damage,omitempty"`
	// Disagrees says that its state is not the reporting member's, and no majority has settled which is right.
	Disagrees bool `json:"disagrees,omitempty"`
}

// Status is one member's own view, which may be stale.
type Status struct {
	Name          string   `json:"name"`
	Role          Role     `json:"role"`
	Leader        string   `json:"leader,omitempty"`
	LeaderAddress string   `json:"leader_address,omitempty"`
	Members       []Member `json:"members"`
	Term          uint64   `json:"term"`
	Committed     uint64   `json:"committed"`
	// Applied is an entry whose writes [Node.Store] shows. A snapshot counts only once it is loaded.
	Applied uint64 `json:"applied"`
	// Behind says that it has yet to catch up with its leader, and so is of no use to a majority.
	Behind bool `json:"behind,omitempty"`
	// Cramped says that it is a learner, and that the leader's last snapshot did not fit on its disk.
	Cramped bool `json:"cramped,omitempty"`
	// FromCopies says that since this member started, the group has gone on from copies of its disks, which may be old.
	FromCopies bool `json:"from_copies,omitempty"`
	// Doubted is as in [Node.Doubted].
	Doubted bool `json:"doubted,omitempty"`
	// Idle says that its role is of no use yet: it leads, but does not serve, or its group is held back by a restore.
	Idle bool `json:"idle,omitempty"`
	// Lost says which member holds confirmed writes that the group lacks, if one does.
	Lost string `json:"lost,omitempty"`
	// Replaced is set on a serving leader that has heard of a later restore.
	Replaced *Replacement `json:"-"`
	// JustStarted says that such a restore may not have been heard yet.
	JustStarted bool `json:"-"`
	// Stray names a member that is up, but on a disk of another group, if one is.
	Stray string `json:"stray,omitempty"`
	// Why says in words what the member waits for, if anything.
	Why string `json:"why,omitempty"`
}

// Status says how this member sees the group.
func (n *Node) Status() Status {
	n.mu.Lock()
	defer n.mu.Unlock()
	s := Status{
		Name: n.cfg.Name, Role: Waiting, Members: n.newest.members(),
		Term: n.state.Term, Committed: n.state.Commit, Behind: n.behind(), Doubted: n.doubted(), FromCopies: n.fromCopies,
		Applied: n.appliedIndex(), Replaced: n.replacement(), JustStarted: n.now < atWorkTicks,
	}
	for i, m := range s.Members {
		p := n.peerNamed(m.Name)
		s.Members[i].Reachable = m.ID == n.state.ID && n.raft != nil || n.fellow(p, Fit) && p.stamp.ID == m.ID
		s.Members[i].Damage = n.damageOf(m.Name).Why
		n.describe(&s.Members[i])
	}
	leader := n.leaderPeer()
	if leader != nil {
		s.Leader, s.LeaderAddress = leader.name, leader.address
	}
	switch {
	case n.stopped != nil:
		s.Why = n.stopped.Error()
	case n.leads():
		s.Role, s.Leader, s.LeaderAddress = Leader, n.cfg.Name, n.cfg.Address
		s.Idle = !n.office.serving
		n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if at := slices.IndexFunc(s.Members, func(m Member) bool { return m.ID == id }); at >= 0 {
				s.Members[at].Logged = progress.Match
			}
		})
	case n.raft == nil:
		s.Why = n.whyOutside(leader)
	case leader == nil:
		s.Why = "it waits for a majority of the coordinators to elect a leader" + n.aboutPeers()
	case !n.applied.Roster.seatOf(n.state.ID).votes(n.state.ID):
		s.Role, s.Why = Learner, "it is catching up, and does not vote until then"
	case s.Behind:
		s.Role, s.Why = Follower, "it is catching up with "+leader.name
	case n.owesNote():
		s.Role, s.Idle, s.Why = Follower, true, "it is noting which pool it belongs to"
	default:
		s.Role = Follower
	}
	if n.raft != nil && n.harm() != Unharmed {
		s.Why = n.damage().Why + "; it votes, and waits for a copy of a sound coordinator's store" + n.aboutPeers()
	}
	if (s.Role == Leader || s.Role == Follower) && n.applied.Roster.Restored {
		s.Idle, s.Why = true, n.whyHeldBack()
	}
	for _, p := range n.peers {
		if n.strays(p) {
			s.Stray = p.name
		}
		if n.fellow(p, Unfit) && p.hello.Witness {
			s.Lost = p.name + " says that " + errWitness.Error()
			if s.Role == Waiting && !n.witness() {
				s.Why = p.name + " holds writes that the others have lost, so restore the pool from its data folder; " + s.Why
			}
		}
	}
	if s.Role == Learner && n.snapshot.refusesUntil != 0 {
		s.Cramped, s.Why = true, errNoRoom.Error()+", and it tries again every few seconds"
	}
	if s.Why == "" && (n.applied.Roster.joint() || n.durable.Commit < n.applied.Roster.At.Index) {
		s.Why = "the membership is changing"
	}
	return s
}

// leaderPeer returns the leader that this member follows, or has heard of from outside.
func (n *Node) leaderPeer() *peer {
	if n.raft != nil {
		if n.election.leader == raft.None {
			return nil
		}
		return n.peerWithID(n.election.leader)
	}
	for _, p := range n.peers {
		if n.present(p) && p.hello.Leads && n.mayJoin(p) {
			return p
		}
	}
	return nil
}

func (n *Node) whyOutside(leader *peer) string {
	why := "its disk is empty"
	if n.condemned != nil {
		why = n.condemned.Error()
	}
	switch {
	case n.differences >= maxDifferences, n.witness():
		return why
	case leader != nil && leader.hello.Roster.find(n.cfg.Name) < 0:
		return why + "; it is no member of the pool until an operator adds it"
	case leader != nil:
		return why + "; it waits for " + leader.name + " to admit it"
	case n.standing() == Copied && n.newest.staged():
		return n.whyHeldBack()
	case n.standing() == Copied:
		return why + "; it waits for a majority of the other coordinators to elect a leader" + n.aboutPeers() +
			". If most data folders are copies, and there are no newer ones, run `tidepool recover` on its host"
	case n.condemned != nil && len(n.newest.Seats) > 1 && len(n.absentVoters()) == 0 && !n.newest.majority(n.isFit):
		return why + "; too few coordinators have sound disks" + n.aboutPeers() + ". If that lasts, restore the pool from the newest data folder"
	case n.condemned != nil || slices.ContainsFunc(n.peers, func(p *peer) bool { return p.group != 0 }):
	case n.cfg.Founded != "":
		return why + "; it waits for the pool's other coordinators, or for a restore" + n.aboutPeers() + ". It founds no new pool, since " + n.cfg.Founded
	default:
		return why + "; a new pool is founded once every coordinator is here and empty" + n.aboutPeers() +
			", by the first command that uses operator.toml in the folder from `tidepool init`, or by `tidepool pool found`"
	}
	return why + "; it waits for a majority of the other coordinators to elect a leader" + n.aboutPeers()
}

var standingWords = map[Standing]string{Blank: "is empty", Copied: "has copied files", Unfit: "has an old, damaged or replaced disk"}

// aboutPeers lists the peers that are of no help, in parentheses.
func (n *Node) aboutPeers() string {
	var notes []string
	for _, p := range n.peers {
		switch {
		case len(n.newest.Seats) > 0 && n.newest.find(p.name) < 0:
		case p.address == "":
			notes = append(notes, p.name+" has not called, and the settings lack its address")
		case !n.heardLately(p):
			notes = append(notes, p.name+" is silent")
		case !n.present(p):
			notes = append(notes, p.name+" does not hear it")
		case n.raft == nil && n.whyShunned(p) != "":
			notes = append(notes, p.name+" "+n.whyShunned(p))
		case p.hello.Witness:
			notes = append(notes, p.name+" keeps its disk, and does not vote")
		case p.hello.Standing == Fit && n.forkWith(p) != 0:
			notes = append(notes, p.name+" has confirmed other writes than it has")
		case p.hello.Standing == Fit && p.hello.Damage.Harm != Unharmed:
			notes = append(notes, p.name+" has a damaged store")
		case p.hello.Standing != Fit:
			notes = append(notes, p.name+" "+standingWords[p.hello.Standing])
		case p.group != n.state.Group && p.hello.Roster.staged():
			notes = append(notes, p.name+" holds an unconfirmed restore")
		case p.group != n.state.Group && n.state.Group != 0:
			notes = append(notes, p.name+" has other data")
		}
	}
	if len(notes) == 0 {
		return ""
	}
	return " (" + strings.Join(notes, ", ") + ")"
}

func (n *Node) appliedIndex() uint64 { return min(n.applied.Applied.Index, n.machineAt.Load()) }

package replica

import "slices"

// A restore that is held back would take any empty disk, and with a majority the place of the pool. But the pool may be
// alive: on its other disks, or on another restore. One replaced disk must not then undo all since the backup.
// So the restore keeps in its roster what it has seen of them, since they may be down when that disk comes.

// strays reports that the peer has a seat here, and runs on a disk of another group. It may have moved since the seat was made.
func (n *Node) strays(p *peer) bool {
	return n.newest.find(p.name) >= 0 && n.heardLately(p) && p.group != 0 && p.group != n.state.Group
}

// isRival reports a stray whose disk may yet serve. Two restores that wait are each other's
// rivals: neither their clocks nor their indexes prove which has the newer data.
func (n *Node) isRival(p *peer) bool { return n.strays(p) && p.hello.Standing != Unfit }

// yieldToRivals reports whether a restore must admit nobody just now, and returns its next roster if it has news to keep.
func (n *Node) yieldToRivals(r Roster) (next *Roster, yields bool) {
	if !r.Restored || r.OvertakenBy != nil {
		return nil, r.Restored
	}
	for i, s := range r.Seats {
		p := n.peerNamed(s.Name)
		if !n.heardLately(p) {
			yields = yields || s.Rival || s.Name != n.cfg.Name && n.now < callTicks
			continue
		}
		rival := n.isRival(p)
		if leader := n.leaderOf(p.group); rival && leader != nil {
			r.OvertakenBy = new(leader.hello.Roster.note(leader.group))
			return &r, true
		}
		if rival != s.Rival {
			r = r.edited(i, func(s *Seat) { s.Rival = rival })
			if rival {
				r = n.withSilentRivals(r, p.hello.Roster)
			}
			return &r, true
		}
		yields = yields || rival
	}
	return nil, yields
}

// withSilentRivals takes a rival's word for those of its voters that are not heard, as they may outlast its disk.
func (n *Node) withSilentRivals(r, theirs Roster) Roster {
	for _, voter := range theirs.Seats {
		i := r.find(voter.Name)
		if i >= 0 && voter.Voter != 0 && voter.Name != n.cfg.Name && !n.heardLately(n.peerNamed(voter.Name)) {
			r = r.edited(i, func(s *Seat) { s.Rival = true })
		}
	}
	return r
}

// leaderOf returns the leader of a group that serves.
func (n *Node) leaderOf(group uint64) *peer {
	for _, p := range n.peers {
		if n.heardLately(p) && p.group == group && p.hello.Leads && !p.hello.Roster.Restored {
			return p
		}
	}
	return nil
}

func (n *Node) whyHeldBack() string {
	r := n.applied.Roster
	if r.OvertakenBy != nil {
		return "it was restored from a backup, but the pool has worked without it since: move its data folder away, so that it rejoins. " +
			"To use the backup after all, stop all coordinators, move their data folders away, and restore again"
	}
	i := slices.IndexFunc(r.Seats, func(s Seat) bool { return s.Rival && n.heardLately(n.peerNamed(s.Name)) })
	if i < 0 {
		i = slices.IndexFunc(r.Seats, func(s Seat) bool { return s.Rival })
	}
	if i >= 0 {
		rival := r.Seats[i].Name
		if p := n.peerNamed(rival); n.heardLately(p) && p.hello.Roster.Restored {
			return "it was restored from a backup, but " + rival + " runs on another restore: keep the one with the newer data, and start the other on an empty data folder"
		}
		return "it was restored from a backup, but " + rival + " has run on other data since, which may be newer: " +
			"move this data folder away and restore from that one, or give that up by starting " + rival + " on an empty one. If that host is gone, restore again"
	}
	return "it was restored from a backup, and waits for most coordinators to catch up" + n.aboutPeers()
}

package fitness

// If a leader's work keeps failing, and another member says that it is fit, the leader gives way.
//
// A member is fit if it knows of nothing that would make it fail too. That alone keeps the lead still during a fault of
// the whole group, such as full disks. But some faults show only in real work. So one that has failed at that is not
// fit for a while, which doubles each time. The lead then goes round once, and stays with the last.

const (
	// FailingLimit lets a restarted gateway link to every member, which takes a second.
	FailingLimit = 3 * second
	// standingLimit, with FailingLimit, is the time for the largest entry at under 4 Mbit/s. It doubles too, for links that are slower still.
	standingLimit = 7 * second
	// unfitTicks is how long a member is not fit after its first failure.
	unfitTicks, maxDoublings = 30 * second, 4
)

// work counts the ticks for which a leader's log has stood still, and for which any of its work has failed.
type work struct {
	commit            uint64
	standing, failing int64
}

// TickLog takes the indexes of the leader's last committed entry, and of its last.
func (j *Judge) TickLog(now int64, commit, last uint64) {
	w := &j.work
	lasted(&w.standing, commit == w.commit && last > w.commit)
	w.commit = commit
	if now >= j.unfitUntil+unfitTicks<<maxDoublings && w.standing == 0 {
		j.doublings = 0
	}
}

// LogHasFailed reports that entries have waited too long for a commit.
func (j *Judge) LogHasFailed() bool { return j.work.standing >= standingLimit<<j.doublings }

// LogMoves reports that the leader can still hand over. A successor must first acknowledge the whole log, perhaps over the faulty links.
func (j *Judge) LogMoves() bool { return j.work.standing < FailingLimit-second }

// TickFailing takes whether the leader's work fails while another member is fit, and reports that this has lasted too long.
func (j *Judge) TickFailing(fails bool) bool { return lasted(&j.work.failing, fails) >= FailingLimit }

// GaveWay is for a leader that has acted on [Judge.TickFailing]. It is then in doubt for a while, unless it can see its fault as a follower too.
func (j *Judge) GaveWay(now int64, seenAsFollower bool) {
	j.work.failing = 0
	if !seenAsFollower {
		j.unfitUntil = now + unfitTicks<<j.doublings
		j.doublings = min(j.doublings+1, maxDoublings)
	}
}

// FailedLately reports that the member should not yet call itself fit again.
func (j *Judge) FailedLately(now int64) bool { return now < j.unfitUntil }

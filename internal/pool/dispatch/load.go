package dispatch

// A Load is how far a dispatcher's agents and its own time are used.
type Load struct {
	// HasJobs says that some job is running, and HasWorkLeft that one has blocks which no agent has been given.
	HasJobs, HasWorkLeft bool
	// Slots are those of the agents that are at work, and BusyShare of them have a lease.
	Slots     int
	BusyShare float64
	// LeaderShare is the part of its time that the leader has lately worked. ShortOfVotes says that it could not keep up.
	LeaderShare  float64
	ShortOfVotes bool
}

// Load returns figures that are at most a second old.
func (d *Dispatcher) Load() Load {
	if d.now >= d.everyone.census.takenAt+quietSeconds || d.everyone.Size() <= censusSample {
		d.takeCensus(d.everyone)
	}
	census, p := &d.everyone.census, &d.pace
	return Load{
		HasJobs:     d.total.running > 0,
		HasWorkLeft: d.total.behind > 0 || d.anyHasFreshWork(),
		Slots:       census.slots, BusyShare: 1 - census.idleShare,
		LeaderShare:  min((p.onChecks+p.onAllElse)/max(p.elapsed, latency), 1),
		ShortOfVotes: p.isShortOfVotes(),
	}
}

func (p *pace) isShortOfVotes() bool { return p.overloaded || p.doublings > mostDoublings/4.0 }

package fitness

const (
	// A slow disk counts slowWeight times as much in a tick as a sound one takes away, so one that is often slow reaches slowLimit too.
	slowWeight, slowLimit = 4, 4 * second
	storeLimit            = 2 * second
	// A machine that is only busy would be as busy on the next leader.
	hungLimit = 15 * second
)

type stalls struct {
	slowDisk int64
	// Ticks since entries were last applied, while some waited; and those of them spent in the store.
	waiting, storing int64
}

// Lanes is how a leader's disk and machine stand at one tick.
type Lanes struct {
	// DiskLags says that a write is overdue, and that the followers have been faster.
	DiskLags bool
	// Unapplied says that committed entries wait for the machine, and Storing that it waits for the store.
	Unapplied, Storing bool
	// Progressed says that the machine has applied an entry since the last tick.
	Progressed bool
}

// TickLanes says why the leader holds its group back, if it does.
func (j *Judge) TickLanes(lanes Lanes) (why string) {
	s := &j.stalls
	if lanes.DiskLags {
		s.slowDisk += slowWeight
	} else {
		s.slowDisk = max(s.slowDisk-1, 0)
	}
	if lanes.Unapplied {
		s.waiting++
		if lanes.Storing {
			s.storing++
		}
	}
	// A busy machine may take long over one batch, but it is not hung while entries get through.
	if lanes.Progressed {
		s.waiting = 0
	}
	switch {
	case s.slowDisk >= slowLimit:
		return "this coordinator's disk is slow or full"
	case s.storing >= storeLimit:
		return "this coordinator's store has stalled"
	case s.waiting >= hungLimit:
		return "this coordinator has stopped applying its log"
	}
	return ""
}

// BatchApplied says that the machine and the store have both finished some entries.
func (j *Judge) BatchApplied() { j.stalls.waiting, j.stalls.storing = 0, 0 }

// StalledFor is how long entries have waited without one being applied.
func (j *Judge) StalledFor() int64 { return j.stalls.waiting }

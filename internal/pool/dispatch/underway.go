package dispatch

// Underway counts a job's leased shards by what they are doing. A shard counts once for each machine that has it.
type Underway struct {
	Running int
	// Loading wait for their kernel or inputs, Halted for a machine that is away or paused, and Queued for a slot.
	Loading, Halted, Queued int
	// LongestSeconds is the most that any of their leases has run, which leaves out the time that a machine was off.
	LongestSeconds float64
}

// freshTasks can be gone through at every request. A larger job is counted once a second.
const freshTasks = 256

// Underway tells an analyst what becomes of a job whose shards are too long to show any progress yet.
func (d *Dispatcher) Underway(job uint64) Underway {
	w := d.workByID[job]
	if w == nil {
		return Underway{}
	}
	if len(w.tasks) <= freshTasks || d.now >= w.underwayUntil {
		w.underway, w.underwayUntil = Underway{}, d.now+1
		for _, t := range w.tasks {
			for _, l := range t.leases {
				d.countLease(&w.underway, l)
			}
		}
	}
	return w.underway
}

func (d *Dispatcher) countLease(u *Underway, l *lease) {
	switch shards := int(l.span.Size()); {
	case l.state == uncounted:
	case l.agent.stoppedAt != never:
		u.Halted += shards
	case !l.running():
		u.Queued += shards
	case l.standsAside():
		u.Loading += shards
	default:
		u.Running, u.Queued = u.Running+l.width(), u.Queued+shards-l.width()
	}
	if l.running() {
		u.LongestSeconds = max(u.LongestSeconds, min(d.now, l.agent.stoppedAt)-l.startedAt+float64(l.reportedExtra))
	}
}

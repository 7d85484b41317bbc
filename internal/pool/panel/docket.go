package panel

// A Docket gives each shard at most one panel, ever. Seats are not in the log, so nobody could count those of an earlier
// leader, or from before a pause. Panels are therefore only for the leader that saw a job submitted, and only in that job's first turn.
//
// Each leader has its own. The zero value is empty.
type Docket struct{ waiting map[uint64]bool }

// Enter is for a job whose submission this leader has just applied.
func (d *Docket) Enter(job uint64) {
	if d.waiting == nil {
		d.waiting = map[uint64]bool{}
	}
	d.waiting[job] = true
}

// Take returns a job's licence the first time, and one that has ended after that.
func (d *Docket) Take(job uint64) Licence {
	defer delete(d.waiting, job)
	return Licence{open: d.waiting[job]}
}

// A Licence lets one job have panels, for its shards in order. The zero value has ended.
type Licence struct {
	open bool
	next uint64
}

// Open reports whether it has yet to end.
func (l *Licence) Open() bool { return l.open }

// Use reports whether a shard may have a panel drawn. Neither it nor an earlier one may from then on.
func (l *Licence) Use(shard uint64) bool {
	if !l.open || shard < l.next {
		return false
	}
	l.next = shard + 1
	return true
}

// End leaves the job's other shards to the ordinary rules.
func (l *Licence) End() { l.open = false }

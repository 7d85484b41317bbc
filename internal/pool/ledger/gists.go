package ledger

// Digests find a coordinator whose state differs only after it has answered from that state. So before a leader shows
// a job or a set, it asks another coordinator whether that had the same gist of it at the same entry of the log.
// The other may be further by then, so each ledger remembers the gists that its latest commands have left.

// A Gist sums up the state, the progress and the dispute of a job or a set, as they were after one command.
type Gist struct{ ID, Index, Sum uint64 }

// The gist of a set's totals has the complement of the set's id. A ledger that did not keep them then remembers unknownSum.
const unknownSum = 0

// keptGists is a fifth of a second's changes, if each of 20,000 votes a second is for another job.
const keptGists = 1 << 12

type gistLog struct {
	// ring has the last of the count gists that changes have left, in order. None from after the index since is missing.
	ring  [keptGists]Gist
	count int
	since uint64
	// through is the index of the last command that has ended.
	through uint64
	// changedSets are those of the command being applied.
	changedSets []*Set
}

func mixAll(words ...uint64) (sum uint64) {
	for _, word := range words {
		sum = mix(sum+1, word)
	}
	return sum
}

func (j *Job) gistSum() uint64 {
	r := j.record
	return mixAll(uint64(j.State()), bit(r.Settings.GetPaused()), uint64(r.Order.Assurance), bit(r.Order.Vouched), r.PlacedAt,
		j.Accepted(), r.Screened, r.Runs, bit(r.Dispute != nil), r.Dispute.GetJob(), r.Dispute.GetStart(), uint64(r.Dispute.GetLevel()))
}

func (s *Set) gistSum() uint64 {
	r := s.record
	sum := mixAll(bit(r.MoreToCome), bit(r.CutShort), bit(r.Settings.GetPaused()), uint64(r.Assurance), r.Began, uint64(r.Places), r.Shards, r.LeastDone, mixAll(r.NewWork...))
	for _, held := range r.ReadersProgress {
		sum = mix(sum, held.LeastDone)
	}
	return sum
}

// noteGists ends a command, or a load.
func (book *jobBook) noteGists() {
	g := &book.gists
	if g.through == 0 {
		g.since = book.pool.Applied
	}
	g.through = book.pool.Applied
	for _, j := range book.changed {
		g.add(j.ID(), j.gistSum())
	}
	for _, id := range book.updateTotals() {
		if s := book.setsByID[id]; s != nil && s.totals != nil {
			g.add(^id, s.totals.gistSum())
		} else {
			g.add(^id, unknownSum)
		}
	}
	for _, s := range g.changedSets {
		g.add(s.ID(), s.gistSum())
		s.changed = false
	}
	g.changedSets = nil
}

func (g *gistLog) add(id, sum uint64) {
	oldest := &g.ring[g.count%keptGists]
	g.since, g.count = max(g.since, oldest.Index), g.count+1
	*oldest = Gist{id, g.through, sum}
}

// Gists returns that of a job, or those of a set and its members. It leaves out what a long command is changing just now.
func (book *jobBook) Gists(id uint64) (gists []Gist) {
	var jobs []*Job
	if s := book.Set(id); s != nil {
		if jobs = s.jobs; !s.changed {
			gists = append(gists, Gist{id, book.gists.through, s.gistSum()})
		}
	} else if j := book.Job(id); j != nil {
		jobs = []*Job{j}
	}
	for _, j := range jobs {
		if !j.changed {
			gists = append(gists, Gist{j.ID(), book.gists.through, j.gistSum()})
		}
	}
	return gists
}

// RowGists is [jobBook.Gists] for one who is shown only a set's totals, and none of its jobs.
func (book *jobBook) RowGists(id uint64, reader string) []Gist {
	s := book.Set(id)
	if s == nil || !s.ShowsAllTo(reader) || book.isInMidCommand() {
		return book.Gists(id)
	}
	return []Gist{{id, book.gists.through, s.gistSum()}, {^id, book.gists.through, s.wholeTotals().gistSum()}}
}

// TotalledSet returns the set whose totals a gist is of, or nil.
func (book *jobBook) TotalledSet(g Gist) *Set { return book.Set(^g.ID) }

func (book *jobBook) isInMidCommand() bool { return len(book.changed)+len(book.gists.changedSets) > 0 }

// Contradicts reports whether this ledger had another gist at that entry. It is false if it cannot tell.
func (book *jobBook) Contradicts(theirs Gist) bool {
	g := &book.gists
	if theirs.Index < g.since || theirs.Index > g.through {
		return false
	}
	changedSince := false
	for age := range min(g.count, keptGists) {
		own := g.ring[(g.count-1-age)%keptGists]
		isLater := own.Index > theirs.Index
		if !isLater && !changedSince {
			break
		}
		if !isLater && own.ID == theirs.ID {
			if own.Sum == unknownSum && book.TotalledSet(theirs) != nil {
				book.TotalledSet(theirs).wholeTotals() // so that it can tell next time
			}
			return own.Sum != unknownSum && own.Sum != theirs.Sum
		}
		changedSince = changedSince || own.ID == theirs.ID
	}
	if changedSince {
		return false
	}
	if j := book.Job(theirs.ID); j != nil {
		return !j.changed && j.gistSum() != theirs.Sum
	}
	if s := book.Set(theirs.ID); s != nil {
		return !s.changed && s.gistSum() != theirs.Sum
	}
	s := book.TotalledSet(theirs)
	return s != nil && !book.isInMidCommand() && s.wholeTotals().gistSum() != theirs.Sum
}

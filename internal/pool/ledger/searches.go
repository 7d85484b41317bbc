package ledger

import (
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A catch calls for a fault search, which may void more votes. Its job lists that search until it is over, so a new leader
// or holder of a cell repeats only what is open. At first only the liar's cell owes it. That one narrows the fault and logs
// the range, and then all owe it. Each logs when it has searched. A job does not end meanwhile, and a sealed one keeps its votes.
//
// Under earlier rules nothing is logged, and each leader searches after all of a running job's catches.
const searchRules = 5

// LogsSearches reports whether the log may have the commands for that.
func (c *commonState) LogsSearches() bool { return c.RulesVersion() >= searchRules }

// CallsForSearch leaves out a machine that has never been right: it cannot earn the trust that would make its like dangerous.
func (c Catch) CallsForSearch() bool { return c.Worker.ConfirmedShards() > 0 }

// Searching reports whether any cell owes the job a fault search.
func (j *Job) Searching() bool { return len(j.record.Searches) > 0 }

// SearchingIn is like [Job.Searching], for one cell.
func (j *Job) SearchingIn(cell int) bool {
	return slices.ContainsFunc(j.record.Searches, func(s *schema.Search) bool { return s.Cells&(1<<cell) != 0 })
}

// SearchOwed reports whether a cell has yet to search after a catch. The range is nil until the log has one.
func (c *commonState) SearchOwed(catch Catch, cell int) (narrowed *schema.FaultRange, owed bool) {
	if !c.LogsSearches() {
		return nil, catch.Job.Running() && catch.CallsForSearch()
	}
	s := catch.Job.searchAfter(uint32(catch.Worker.id), catch.Verdict.Index)
	return s.GetRange(), s.GetCells()&(1<<cell) != 0
}

func (j *Job) searchAfter(worker uint32, verdict uint64) *schema.Search {
	if at := slices.IndexFunc(j.record.Searches, func(s *schema.Search) bool { return s.Worker == worker && s.Verdict == verdict }); at >= 0 {
		return j.record.Searches[at]
	}
	return nil
}

// withVotesOf takes a deleted job too, since others may rest on it.
func (book *jobBook) withVotesOf(id uint64, change func(*Job)) error {
	j := book.Job(id)
	if j == nil || j.VotesDropped() {
		return ErrStale
	}
	change(j)
	return nil
}

func (book *voteBook) callForSearch(c Catch) {
	if book.LogsSearches() && c.CallsForSearch() {
		book.listSearch(c.Job, &schema.Widening{Worker: uint32(c.Worker.id), Verdict: c.Verdict.Index}, FirstCell)
	}
}

// listSearch takes a cell's news of a search, which has no range if it is only a catch.
func (book *voteBook) listSearch(j *Job, news *schema.Widening, from int) {
	if j.Sealed() && book.OutsideItsGroup(j) {
		return
	}
	s := j.searchAfter(news.Worker, news.Verdict)
	if s == nil {
		s = &schema.Search{Worker: news.Worker, Verdict: news.Verdict}
		j.record.Searches = append(j.record.Searches, s)
	}
	if !s.Range.GetRepeated() {
		s.Range = news.Range.CloneVT()
	}
	if news.SenderOnly {
		s.Cells, s.Since = s.Cells|1<<from, book.index
	} else {
		book.dealSearch(j, s)
	}
	book.noteSearches(j)
}

func (book *workerBook) dealSearch(j *Job, s *schema.Search) {
	switch s.Since = book.index; {
	case !book.Spreads(j):
		s.Cells = 1 << FirstCell
	case s.Range == nil:
		s.Cells = 1 << book.CellOf(book.Worker(WorkerID(s.Worker)))
	default:
		s.Cells = 1<<book.Cells() - 1
	}
}

// endSearches is for those that a cell has owed since a log index or longer.
func (c *commonState) endSearches(j *Job, cell int, through uint64) {
	j.record.Searches = slices.DeleteFunc(j.record.Searches, func(s *schema.Search) bool {
		if s.Since <= through {
			s.Cells &^= 1 << cell
		}
		return s.Cells == 0
	})
	c.noteSearches(j)
}

// noteSearches announces a sealed job, since nothing else may make it need runs.
func (c *commonState) noteSearches(j *Job) {
	if c.saveJob(j); j.Sealed() {
		c.announce(j)
	}
}

// dealSearchesAnew follows a new layout.
func (l *Ledger) dealSearchesAnew() {
	for _, j := range l.remembered {
		for _, s := range j.record.Searches {
			l.dealSearch(j, s)
			l.saveJob(j)
		}
	}
}

// migrateSearches lists one for each catch in an open job, since only the leader knows which are over.
func (l *Ledger) migrateSearches() {
	for _, w := range l.convicts {
		for _, v := range w.record.Verdicts {
			if j := l.Job(v.Job); j != nil && j.Open() {
				l.callForSearch(Catch{Worker: w, BlockRef: BlockRef{Job: j}, Verdict: v})
			}
		}
	}
}

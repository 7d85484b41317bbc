package ledger

// A study's jobs come one after another, and the shards of two may differ a thousandfold in their work. So neither
// its jobs nor its shards alone tell how far it is: its first five jobs may have 96 shards, and its sixth 40,000.
// Its progress is the mean of both measures. A new job can lower them, so the set remembers what it has shown.

// allDone is the progress of a set that has no work left. A whole number is the same on every coordinator.
const allDone = 1 << 40

// Done returns the progress of the set's latest run, from 0 to 1. It never falls until that is all done.
// From then on nothing holds it, so that the set does not read 100% while it is extended or sealed.
func (s *Set) Done() float64 {
	return float64(max(s.record.LeastDone%allDone, s.doneOf(s.Current()))) / allDone
}

// DoneAmong is [Set.Done] as if the set had only some current jobs.
func (s *Set) DoneAmong(current []*Job) float64 { return float64(s.doneOf(current)) / allDone }

func (s *Set) doneOf(current []*Job) uint64 {
	if len(current) == 0 {
		return 0
	}
	var jobsDone, shardsDone, shards uint64
	for _, j := range current {
		jobsDone += partDone(j.Done(), j.contract.Shards)
		shardsDone, shards = shardsDone+j.Done(), shards+j.contract.Shards
	}
	jobs := uint64(len(current))
	if r := s.record; r.MoreToCome || r.CutShort {
		expected := max(jobs+1, uint64(r.Places))
		if r.Shards == 0 { // so each job to come is taken to be like those so far
			shards += (expected - jobs) * (shards / jobs)
		}
		jobs, shards = expected, max(shards, r.Shards)
	}
	return (jobsDone/jobs + partDone(shardsDone, shards)) / 2
}

func partDone(done, all uint64) uint64 { return uint64(float64(done) / float64(all) * allDone) }

// holdProgress comes before whatever may lower the progress of a job's set. Nobody sees the middle of a command.
func (book *jobBook) holdProgress(j *Job) {
	s := book.SetOf(j)
	if s == nil || s.heldAt == book.index || book.RulesVersion() < termsRules {
		return
	}
	s.heldAt, s.record.LeastDone = book.index, max(s.record.LeastDone, s.doneOf(s.Current()))
	book.saveSet(s)
}

package ledger

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
)

// maxTwins bounds the jobs that one result is tied to.
const maxTwins = 8

func (book *jobBook) indexTwin(j *Job) {
	if isHash(j.Result().GetHash()) {
		hash := contract.Hash(j.Result().Hash)
		book.twinsAtHand[hash] = enlist(book.twinsAtHand[hash], j)
	}
}

// SourcesFor returns the jobs that an analyst's new job rests on, if it reads the result with a hash.
//
// Twins are jobs with one result, so a dispute of any is a doubt about all. Those count that the analyst can
// see, and the one whose seal they hold. sealedAs names that, or is empty if they do not say. Only
// then, and if they can see none, must it have been a stranger's. A result that was sealed elsewhere has no source.
func (book *jobBook) SourcesFor(analyst string, hash contract.Hash, sealedAs string) []uint64 {
	var twins, strangers []*Job
	for _, j := range slices.Backward(book.twinsOf(hash)) {
		switch {
		case JobName(j.ID()) == sealedAs:
			twins = slices.Insert(twins, 0, j)
		case j.knownTo(analyst):
			twins = append(twins, j)
		case sealedAs == "":
			strangers = append(strangers, j)
		}
	}
	if len(twins) == 0 {
		twins = strangers
	}
	return standing(twins)
}

// standing returns the twins that vouch for their result, first those that can still be rechecked. After a
// dispute they are those that have been run again since, or else it returns the disputed one, which no job may rest on.
func standing(twins []*Job) (ids []uint64) {
	var disputed *Job
	for _, j := range twins {
		if j.Dispute() != nil && (disputed == nil || j.Dispute().Index > disputed.Dispute().Index) {
			disputed = j
		}
	}
	if disputed != nil {
		twins = slices.DeleteFunc(twins, func(j *Job) bool { return j.Dispute() != nil || j.LogIndex() < disputed.Dispute().Index })
		if len(twins) == 0 {
			return []uint64{disputed.ID()}
		}
	}
	slices.SortStableFunc(twins, func(a, b *Job) int { return cmp.Compare(bit(a.VotesDropped()), bit(b.VotesDropped())) })
	for _, j := range twins[:min(len(twins), maxTwins)] {
		ids = append(ids, j.ID())
	}
	return ids
}

// isUpheldBy reports whether another job has the same result, on votes that can still be checked and that all stand.
func (j *Job) isUpheldBy(twin *Job) bool {
	return twin.Sealed() && !twin.VotesDropped() && !twin.inDoubt() && bytes.Equal(twin.Result().GetHash(), j.Result().GetHash())
}

// knownTo reports whether an analyst may learn of the job, even if it is deleted.
func (j *Job) knownTo(analyst string) bool {
	return j.record.Order.Analyst == analyst || slices.Contains(j.record.Settings.SharedWith, analyst)
}

// HiddenJob stands for the name of a source that is another analyst's secret.
const HiddenJob = "(another analyst's)"

// SourceName returns what to call a job that an analyst's own rests on.
func (book *jobBook) SourceName(analyst string, source uint64) string {
	if !book.Job(source).knownTo(analyst) {
		return HiddenJob
	}
	return JobName(source)
}

// migrateTwins mends the links of version 3, which tied a result to its newest job, whoever's that was and even if it was deleted.
func (l *Ledger) migrateTwins() {
	earlier := map[string][]*Job{} // by result
	for _, j := range l.jobs {
		if order := j.record.Order; len(order.RestsOn) > 0 {
			var sources []uint64
			for _, id := range order.RestsOn {
				twins := slices.DeleteFunc(slices.Clone(earlier[string(l.Job(id).Result().GetHash())]), func(twin *Job) bool { return !twin.knownTo(order.Analyst) })
				slices.Reverse(twins)
				if len(twins) == 0 {
					twins = []*Job{l.Job(id)}
				}
				sources = append(sources, standing(twins)...)
			}
			slices.Sort(sources)
			l.relink(j, slices.Compact(sources))
		}
		if hash := string(j.Result().GetHash()); hash != "" {
			earlier[hash] = append(earlier[hash], j)
		}
	}
	for _, j := range l.open {
		l.linkSources(j)
		l.awaitSources(j)
	}
}

func (l *Ledger) relink(j *Job, sources []uint64) {
	for _, id := range j.directSources() {
		l.readersAtHand[id] = unlist(l.readersAtHand[id], j)
	}
	j.record.Order.RestsOn = sources
	l.indexReader(j)
	l.saveJob(j)
	for _, id := range sources {
		if verdict := l.Job(id).Dispute(); verdict != nil && j.Dispute() == nil {
			l.spreadDispute(j, verdict)
		}
	}
}

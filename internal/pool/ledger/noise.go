package ledger

import (
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/draw"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A catch voids all of a worker's votes, which is right while faults come from a few bad machines. If every
// machine is wrong now and then, each catch calls for more runs than it takes to bring the next, and no job ends.
//
// So the ledger counts how many of the workers are caught. While that is many, the fleet is noisy, and
// safety comes from larger quorums in place of track records:
//
//   - Two votes are never enough, not even on the blocks that they have settled before.
//   - A wrong answer is a slip, which voids only that vote. It is still a catch if another worker
//     gave the same answer, as colluders and shared bugs do, or if its worker slips too often.
//   - A slip on a first vote may have been a gamble that friends would confirm it. The worker's other first
//     votes in the job may be gambles too: those that were still open, and those of as many shards as a
//     probation has. They are doubted, and need one more backer. So colluders get no more gambles than ever.
const (
	// The fleet is noisy once one in noisyShare of a period's voters has been caught, and at least leastFaulty.
	noisyShare, leastFaulty = 20, 3
	// In a pool of up to fewVoters, two or three catches leave some blocks without owners enough to vote on them.
	fewVoters = 8
	// A period lasts for periodShards confirmed shards from each voter, and leastPeriod in all.
	periodShards, leastPeriod = 300, 50_000
	// A slip is paid off by slipDebt confirmed shards. A worker that owes over mostSlipDebt has no more slips.
	slipDebt, mostSlipDebt = 100, 300
)

// Noisy reports whether so many of the workers are wrong now and then that two votes are never enough.
func (counter *voteCounter) Noisy() bool { return counter.pool.PairsFrom == math.MaxUint64 }

// PrimeNoisy is like [Ledger.Prime], for a new pool whose fleet earlier jobs would have shown to be noisy.
func (book *voteBook) PrimeNoisy() { book.turnNoisy() }

// Slips returns how many of the worker's wrong answers have passed for slips.
func (w *Worker) Slips() uint64 { return w.record.Slips }

// mayStandAlone reports whether a first vote may settle its block with less than a full quorum.
func (counter *voteCounter) mayStandAlone(first vote) bool {
	return first.Trusted && first.Index >= counter.pool.PairsFrom
}

// endPeriodIfDue comes before a command's votes.
func (book *voteBook) endPeriodIfDue() {
	p := book.pool.Period
	if book.RulesVersion() < 3 || p != nil && p.Shards < max(periodShards*p.Voters, leastPeriod) {
		return
	}
	if book.Noisy() && !isNoisy(p) {
		book.pool.PairsFrom = book.index
	}
	book.pool.Period = &schema.Period{Since: book.index, EarlierVoters: p.GetVoters()}
}

// votersOf takes the last period's too, so that the first few catches of a new one do not seem many.
func votersOf(p *schema.Period) uint64 { return max(p.GetVoters(), p.GetEarlierVoters()) }

// isNoisy is content with one fault fewer in the smallest pools, where nobody would be left to show a third.
func isNoisy(p *schema.Period) bool {
	if votersOf(p) <= draw.FewOwners {
		return p.Faulty >= leastFaulty-1
	}
	return p.Faulty >= leastFaulty && p.Faulty*noisyShare >= votersOf(p)
}

// countRight comes before the worker's record is credited with the shards.
func (book *voteBook) countRight(w *Worker, shards uint64) {
	p := book.pool.Period
	if p == nil {
		return
	}
	p.Shards += shards
	if w.record.LastConfirmed < p.Since {
		p.Voters++
	}
	w.record.SlipDebt -= min(w.record.SlipDebt, shards)
}

// countFault is for a wrong answer that no other worker gave.
func (book *voteBook) countFault(w *Worker) {
	p := book.pool.Period
	if p == nil || w.record.ConfirmedShards == 0 || w.record.LastFault >= p.Since {
		return
	}
	p.Faulty, w.record.LastFault = p.Faulty+1, book.index
	if !book.Noisy() && isNoisy(p) {
		book.turnNoisy()
	}
}

// noteQuarrel is for a block whose voters disagree. In the smallest pools, that shows a second
// fault if none of them had the first, though nobody may be left to say whose it is.
func (book *voteBook) noteQuarrel(b *block) {
	p := book.pool.Period
	hadFault := func(v vote) bool { return book.stands(v) && book.voter(v).record.LastFault >= p.Since }
	if p.GetFaulty() > 0 && votersOf(p) <= draw.FewOwners && !book.Noisy() && !slices.ContainsFunc(b.Votes, hadFault) {
		book.turnNoisy()
	}
}

// turnNoisy reopens what rests on fewer than three votes, and ends the probation of those who were caught only once.
func (book *voteBook) turnNoisy() {
	book.pool.PairsFrom = math.MaxUint64
	for _, j := range book.allWithVotes() {
		book.recountSince(j, 0)
	}
	for _, w := range book.convicts {
		if len(w.record.Verdicts) == 1 && w.record.ConfirmedShards > 0 {
			w.record.Probation = 0
			book.saveWorker(w)
			if votersOf(book.pool.Period) <= fewVoters {
				book.judgeAgain(w, w.record.Verdicts[0])
			}
		}
	}
}

// judgeAgain lifts a verdict for an answer that nobody shared. The recount that follows finds it wrong again, as a slip.
func (book *voteBook) judgeAgain(w *Worker, verdict *schema.Verdict) {
	j, span := book.Job(verdict.Job), spanOfVerdict(verdict)
	if j == nil || !j.Open() {
		return // nobody waits for a recheck
	}
	b, _ := j.lookup(span)
	if v := voteBy(b, w); v != nil && !isShared(b, v) {
		book.acquit(w, j, span)
	}
}

func isShared(b *block, v *vote) bool {
	return slices.ContainsFunc(b.Votes, func(other vote) bool { return other.Worker != v.Worker && other.Answer == v.Answer })
}

// judgeWrong deals with a wrong vote that no catch has voided. It may have passed for a slip before.
func (book *voteBook) judgeWrong(j *Job, b *block, place int) {
	v, w := b.Votes[place], book.voter(b.Votes[place])
	shared := isShared(b, &v)
	if v.Slipped && !shared {
		return
	}
	if !shared {
		book.countFault(w)
	}
	// The smallest pools need every owner to outvote the slips of the others, and one who is often wrong wins nothing there.
	tooOften := w.record.SlipDebt > mostSlipDebt && votersOf(book.pool.Period) > draw.FewOwners
	if shared || !book.Noisy() || tooOften {
		book.convict(w, j, spanOf(b), quorum.NoEngine)
		return
	}
	b.Votes[place].Slipped = true
	w.record.Slips, w.record.SlipDebt = w.record.Slips+1, w.record.SlipDebt+slipDebt
	book.saveWorker(w)
	if j.Running() && book.RulesVersion() >= 6 {
		book.listSlip(j, w, spanOf(b))
	}
	if j.Open() && !slices.ContainsFunc(b.Votes[:place], book.stands) {
		book.doubt(j, w, v.Index)
	}
}

// doubt is for a worker that has slipped on a first vote, which it cast at a log index.
func (book *voteBook) doubt(j *Job, w *Worker, since uint64) {
	doubt := &schema.Doubt{Job: j.firstID(), Until: w.record.ConfirmedShards + book.rules.ProbationShards}
	w.record.Doubts = append(slices.DeleteFunc(w.record.Doubts, w.hasOutlived), doubt)
	for _, packed := range j.firstVotesOf(w) {
		span := packed.unpack()
		p := j.pageOf(span.Start)
		if p.lastVote < since {
			continue
		}
		b, _ := j.lookup(span)
		if voteBy(b, w).Drawn == 0 && b.Votes[len(b.Votes)-1].Index >= since {
			book.thaw(p)
			b, _ = j.lookup(span)
			voteBy(b, w).Doubted = true
			book.toReview = append(book.toReview, BlockRef{j, span})
		}
	}
}

func (w *Worker) hasOutlived(d *schema.Doubt) bool { return w.record.ConfirmedShards >= d.Until }

// DoubtedIn reports whether the worker's first votes in a job now need one more backer.
func (w *Worker) DoubtedIn(j *Job) bool {
	return slices.ContainsFunc(w.record.Doubts, func(d *schema.Doubt) bool { return d.Job == j.firstID() && !w.hasOutlived(d) })
}

// firstVotesOf returns, in order, the blocks on which the worker has voted without being drawn to confirm.
// A job has thousands of doubts or none, so it lists such votes only from its first doubt on.
func (j *Job) firstVotesOf(w *Worker) []packedSpan {
	if j.firstVotes == nil {
		j.firstVotes = map[WorkerID][]packedSpan{}
		for _, p := range j.pages {
			for _, b := range p.blocks() {
				for _, v := range b.Votes {
					j.listIfFirst(b, v)
				}
			}
		}
	}
	slices.Sort(j.firstVotes[w.id])
	j.firstVotes[w.id] = slices.Compact(j.firstVotes[w.id]) // a vote that replaces one is listed again, but not after a restart
	return j.firstVotes[w.id]
}

func (j *Job) listIfFirst(b *block, v vote) {
	if j.firstVotes != nil && v.Drawn == 0 {
		j.firstVotes[WorkerID(v.Worker)] = append(j.firstVotes[WorkerID(v.Worker)], pack(spanOf(b)))
	}
}

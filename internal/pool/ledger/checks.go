package ledger

import (
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A check is one more run of a sealed block. Nobody waits for it.
//
// The leader compares its answer with the sealed one. Nearly all agree, and of those the log has only which pages are
// done, and who gave each. So a check needs no vote's memory, brings no archived block back, and puts no job in doubt. One that differs
// is logged as an ordinary vote, and the block is then rechecked as any other that is contested.

// CheckKinds lists the reasons for a check.
var CheckKinds = [...]schema.CheckKind{thirdVote, secondEngine, fourthVote}

// owed returns how many shards of a sealed job's block are due a check of some kind. If any are, the whole block is run.
func (book *jobBook) owed(j *Job, kind schema.CheckKind, b OwedBlock) uint64 {
	if kind == secondEngine {
		return book.inLateSample(j, b.Span)
	}
	return bit(b.onTwo == (kind == thirdVote)) * b.Span.Size()
}

// checksOf returns nil for a job that is owed none, or has yet to be asked.
func (j *Job) checksOf(kind schema.CheckKind) *schema.Checks {
	if at := slices.IndexFunc(j.record.Checks, func(c *schema.Checks) bool { return c.Kind == kind }); at >= 0 {
		return j.record.Checks[at]
	}
	return nil
}

// Unchecked returns how many of a sealed job's own shards have yet to get a check of some kind, if that is known.
func (j *Job) Unchecked(kind schema.CheckKind) (shards uint64, known bool) {
	c := j.checksOf(kind)
	return c.GetShards(), c != nil && j.Sealed() && !j.findingPairs()
}

// NeedsChecks reports whether the job should be checked. Once it is disputed that could add nothing.
func (j *Job) NeedsChecks(kind schema.CheckKind) bool {
	shards, known := j.Unchecked(kind)
	if kind == secondEngine && j.RunsAgainWhole() {
		return false // its recheck runs on the engine that is left
	}
	return known && shards > 0 && j.hasVotes() && j.Dispute() == nil
}

// An OwedBlock has all that the leader needs to check a sealed block, and to log a dissent even if the job is archived meanwhile.
type OwedBlock struct {
	Span        reduce.Block
	Page        int
	Fingerprint [fingerprintBytes]byte
	// Shards is how many of the job's unchecked ones it has.
	Shards uint64
	// Backers gave the sealed answer, and their votes stood at the log index Since. Vouched may say of each whether it was vouched for.
	Backers []uint32
	Vouched []bool
	Since   uint64
	// Met says that a recheck or an earlier check has given it the vote that it was owed.
	Met bool

	// Tried is the engine that the check is to try, if it is of that kind.
	Tried quorum.Engine

	onTwo, sampled bool
	soleEngine     quorum.Engine
}

// IsUpheldBy reports whether a hash is that of the sealed answer. A failure has none.
func (b *OwedBlock) IsUpheldBy(hash []byte) bool {
	return len(hash) >= fingerprintBytes && [fingerprintBytes]byte(hash) == b.Fingerprint
}

// Upheld returns what to log of a check that agrees, and was answered when the log had come so far.
func (b *OwedBlock) Upheld(by WorkerID, index uint64) *schema.Upheld {
	return &schema.Upheld{Span: uint64(pack(b.Span)), Fingerprint: b.Fingerprint[:], Worker: uint32(by), Index: index}
}

// Dissent returns what to log of a check whose answer differs.
func (b *OwedBlock) Dissent(v *schema.Vote) *schema.Dissent {
	return &schema.Dissent{Vote: v, Fingerprint: b.Fingerprint[:], Backers: b.Backers, Vouched: b.Vouched, Since: b.Since}
}

// A CheckCursor is how far a leader has listed the blocks of a job that are owed a check. The zero value has yet to begin.
type CheckCursor struct {
	page int
	part uint32
	// Done says that it has come to the job's end.
	Done bool
}

// BlocksToCheck lists the blocks that are owed a check in some more of a job's pages, in order. That takes about a millisecond.
func (l *Ledger) BlocksToCheck(j *Job, kind schema.CheckKind, cursor *CheckCursor) []OwedBlock {
	var blocks []OwedBlock
	checks, from := j.checksOf(kind), cursor.page
	if j.record.Archived {
		blocks = l.listArchived(j, cursor)
	} else {
		blocks = l.listRemembered(j, checks, cursor)
	}
	for i, b := range blocks {
		blocks[i].Shards, blocks[i].Met = l.owed(j, kind, b), b.Met && kind == schema.CheckKind_CHECK_KIND_THIRD_VOTE
		if kind == secondEngine {
			blocks[i].Tried = j.engineAgainst(b.soleEngine)
			blocks[i].Met = b.sampled && j.HasEnlargedPages() && j.SampleEdition() == 0 // or its sampler may have run a faulty engine
		}
		if kind == fourthVote {
			blocks[i].Met = b.Met || l.ownersAmong(b.Backers) > quorum.Full+int(bit(j.record.Alarmed)) && !l.hasOutsider(j, b.Backers)
		}
	}
	return slices.DeleteFunc(blocks, func(b OwedBlock) bool { return b.Page < from || hasBit(checks.Pages, b.Page) || b.Shards == 0 })
}

func (l *Ledger) listRemembered(j *Job, checks *schema.Checks, cursor *CheckCursor) (blocks []OwedBlock) {
	const decodingCost = 4
	for budget := searchBudget; budget > 0 && cursor.page < j.Pages(); cursor.page++ {
		if hasBit(checks.Pages, cursor.page) {
			continue
		}
		for _, b := range j.peek(cursor.page).blocks() {
			if budget -= decodingCost; b.Inherited {
				continue
			}
			archived := schema.ArchivePart{Since: l.pool.Applied + 1}
			l.addBackers(&archived, j, b)
			owed := OwedBlock{Span: spanOf(b), Page: cursor.page, Fingerprint: [fingerprintBytes]byte(winnerOf(b).Hash[:]), Since: l.pool.Applied, onTwo: b.OnTwo}
			owed.takeBackers(&archived, 0)
			owed.soleEngine, owed.sampled = soleEngineOf(b), b.checkerOf(secondEngine) != 0
			owed.Met = b.Checker != 0 || b.OnTwo && b.Settled && len(b.Votes) >= quorum.Full && l.tally(j, b).Backers >= quorum.Full
			blocks = append(blocks, owed)
		}
	}
	cursor.Done = cursor.page == j.Pages()
	return blocks
}

// listArchived reads one part. Each has whole pages, but for those that rechecks have added since, which repeat earlier ones.
func (l *Ledger) listArchived(j *Job, cursor *CheckCursor) (blocks []OwedBlock) {
	if cursor.Done = cursor.part == j.record.ArchiveParts; cursor.Done {
		return nil
	}
	part := l.readArchive(j, cursor.part)
	if part == nil {
		return nil
	}
	cursor.part++
	packed, at := uint64(0), 0
	for i, step := range part.SpanSteps {
		packed += step
		span := packedSpan(packed).unpack()
		owed := OwedBlock{
			Span: span, Page: j.pageNumber(span.Start), Fingerprint: [fingerprintBytes]byte(part.Fingerprints[i*fingerprintBytes:]),
			Since: part.Since, onTwo: i < len(part.OnTwo) && part.OnTwo[i],
		}
		if i < len(part.SoleEngines) {
			owed.soleEngine = quorum.Engine(part.SoleEngines[i])
		}
		at = owed.takeBackers(part, at)
		if j.record.PairsUnknown {
			owed.onTwo, owed.Met = true, l.ownersAmong(owed.Backers) >= quorum.Full
		}
		blocks, cursor.page = append(blocks, owed), max(cursor.page, owed.Page+1)
	}
	return blocks
}

// hasOutsider reports whether any owner is left to check a block. Spare backers are no check otherwise:
// a late or contested block has had many candidates, and colluders are the quickest of those.
func (l *Ledger) hasOutsider(j *Job, backers []uint32) bool {
	isOutsider := func(owner uint32) bool {
		return !slices.ContainsFunc(backers, func(id uint32) bool { return l.Worker(WorkerID(id)).Owner() == owner })
	}
	return l.HasWorker(l.groupInForce(j), isOutsider, func(WorkerID) bool { return true }, (*Worker).MayVote)
}

func (book *workerBook) ownersAmong(workers []uint32) int {
	owners := make([]uint32, len(workers))
	for i, id := range workers {
		owners[i] = book.Worker(WorkerID(id)).Owner()
	}
	slices.Sort(owners)
	return len(slices.Compact(owners))
}

// takeBackers takes one block's from a place in a part's list, and returns where the next block's are.
func (b *OwedBlock) takeBackers(part *schema.ArchivePart, at int) (next int) {
	end := at + slices.Index(part.Backers[at:], 0)
	if b.Backers = part.Backers[at:end:end]; len(part.Vouched) > 0 {
		b.Vouched = part.Vouched[at:end:end]
	}
	return end + 1
}

func hasBit(bits []byte, place int) bool {
	return place/8 < len(bits) && bits[place/8]>>(place%8)&1 != 0
}

// noteChecked is for a job that may be deleted, since others may rest on it.
func (l *Ledger) noteChecked(report *schema.Checked) error {
	j := l.Job(report.Job)
	// A dissent or a checker must not go into votes that are about to be dropped.
	if j == nil || !j.NeedsChecks(report.Kind) || len(report.Pages) != len(report.Shards) || j.archiving() && len(report.Dissents)+len(report.Upheld) > 0 {
		return ErrStale
	}
	if report.AvoidedEngines != j.SampleEdition() {
		return ErrStale
	}
	checks, unfinished := j.checksOf(report.Kind), l.noteCheckers(j, report)
	for i, page := range report.Pages {
		if page < reduce.MaxKept && !hasBit(checks.Pages, int(page)) && !unfinished[page] {
			forgetLapse(checks, page)
			checks.Partly -= min(report.Shards[i], checks.Partly)
			checks.Pages = append(checks.Pages, make([]byte, max(int(page)/8+1-len(checks.Pages), 0))...)
			checks.Pages[page/8] |= 1 << (page % 8)
			l.countChecked(checks, report.Shards[i])
		}
	}
	if report.Done && len(unfinished) == 0 || checks.Shards == 0 {
		l.countChecked(checks, checks.Shards)
		checks.Partly, checks.Pages, checks.Lapses = 0, nil, nil
	}
	j.record.Runs += report.Runs
	l.saveJob(j)
	var votes []*schema.Vote
	for _, dissent := range report.Dissents {
		if dissent.Vote.GetJob() == j.ID() && len(dissent.Fingerprint) == fingerprintBytes {
			l.recallWithBackers(j, dissent)
			votes = append(votes, dissent.Vote)
		}
	}
	if len(votes) > 0 {
		l.countVotes(&schema.Votes{Votes: votes})
	}
	return nil
}

func (c *clerk) countChecked(checks *schema.Checks, shards uint64) {
	shards = min(shards, checks.Shards)
	if checks.Shards -= shards; c.RulesVersion() >= 7 {
		checks.Done += shards
	}
}

// recallWithBackers gives an archived block its votes back, so that those who cast them are caught if it is overturned.
func (l *Ledger) recallWithBackers(j *Job, dissent *schema.Dissent) {
	if !j.record.Archived {
		return
	}
	b := l.recallBlock(j, SpanOf(dissent.Vote), dissent.Fingerprint)
	if b == nil || len(b.Votes) > 0 {
		return
	}
	for i, id := range dissent.Backers {
		v := vote{Worker: id, Index: dissent.Since, Drawn: dissent.Since, Judged: true, Vouched: i < len(dissent.Vouched) && dissent.Vouched[i]}
		b.Votes = append(b.Votes, v)
		l.noteVote(j.pageOf(b.Start), v)
	}
	l.toReview = append(l.toReview, BlockRef{j, spanOf(b)})
}

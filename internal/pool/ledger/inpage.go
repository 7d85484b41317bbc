package ledger

import (
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// Some jobs have a page for each shard, and others may have blocks as large as their pages.
// The value of such a page is that of its one block, and its voters have agreed on the hash. So no keeper folds it,
// and it is stored once: the block's first value goes straight to the page's place, and the page is folded when that value wins.
// The two keepers that add the pages up check each against that hash, as they do any other page.
//
// A later answer's value goes where those of smaller blocks do. If it wins, it is folded as usual, and takes the first one's place.

// inPageRules is the version of the rules from which that holds.
const inPageRules = 7

// inPage reports whether the answer's value is under its page's [Job.KeptKey].
func (a *Answer) inPage() bool { return a.Batch == 0 && a.Length > 0 }

func (j *Job) keptKeyOf(b *block) []byte { return j.KeptKey(j.pageNumber(b.Start)) }

// GoesInPage reports whether the value of a vote, if it comes through the log, needs no fold.
func (book *valueBook) GoesInPage(j *Job, v *schema.Vote, bytes uint64) bool {
	// A job's last pages may be smaller than the others. Those are left out, since a stop would give them other numbers.
	if book.RulesVersion() < inPageRules || j.Bulky() || SpanOf(v).Level != j.pageLevel || bytes == 0 || bytes >= PartBytes {
		return false
	}
	b, free := j.lookup(SpanOf(v))
	return free || b != nil && len(b.Answers) == 1 && placeOf(b, v) == 0 && !j.peek(j.pageNumber(v.Start)).folded
}

// takeValueInPage folds a page whose place has the winning value of its block.
func (book *valueBook) takeValueInPage(p *page, b *block) {
	if j, winner := p.job, winnerOf(b); winner != nil && winner.inPage() && !p.folded && j.Running() {
		p.setFolded(true)
		p.hash = winner.Hash
		j.record.KeptBytes += uint64(winner.Length)
		j.record.InPageBytes += uint64(winner.Length)
		book.saveJob(j)
	}
}

// blockInPage returns the page's one block, if the value of that block's first answer is in the page's place.
func (p *page) blockInPage() *block {
	if b, _ := p.search(p.span); b != nil && len(b.Answers) > 0 && b.Answers[0].inPage() {
		return b
	}
	return nil
}

// vacatePage comes before a fold is stored over the value of an answer that has lost.
func (book *valueBook) vacatePage(p *page) {
	if b := p.blockInPage(); b != nil && !winnerOf(b).inPage() {
		book.dropValue(p.job, b, &b.Answers[0])
		book.saveBlock(p, b)
	}
}

// moveValuesInPages gives a stopped job's place in the store to the shorter job, if that has taken over any values there.
func (book *valueBook) moveValuesInPages(from, to *Job) {
	to.record.SumsSerial = 0
	if !slices.ContainsFunc(to.pages, func(p *page) bool { return p.blockInPage() != nil }) {
		return
	}
	for _, old := range from.pages {
		switch {
		case old.number < len(to.pages) && to.pages[old.number].blockInPage() != nil:
			book.takeValueInPage(to.pages[old.number], to.pages[old.number].blockInPage())
		case old.folded || old.blockInPage() != nil:
			book.store.Delete(PartKey(from.KeptKey(old.number), 0)) // any other parts go with the job
		}
	}
	to.record.SumsSerial, from.record.SumsSerial = from.sumsSerial(), to.record.Serial
}

package ledger

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A third vote is only as good as its checker. So a block names the worker that upheld it, and is owed another check once that
// one is caught or banned. In an archive the checker is one more of the block's backers, whose catch has the block recalled.

// noteCheckers takes those of a report, and returns the pages that it cannot end. Those have lost a checker since their round began.
func (l *Ledger) noteCheckers(j *Job, report *schema.Checked) (unfinished map[uint32]bool) {
	unfinished = map[uint32]bool{}
	part, last := &schema.ArchivePart{Since: l.index}, uint64(0)
	for _, upheld := range report.Upheld {
		span, w := packedSpan(upheld.Span).unpack(), l.Worker(WorkerID(upheld.Worker))
		switch {
		case w == nil || span.Validate(j.contract) != nil || len(upheld.Fingerprint) != fingerprintBytes:
		case w.voidThrough() > upheld.Index:
			l.noteLapse(j.checksOf(report.Kind), uint32(j.pageNumber(span.Start)))
		case j.record.Archived:
			part.SpanSteps, last = append(part.SpanSteps, upheld.Span-last), upheld.Span
			part.Fingerprints, part.Backers = append(part.Fingerprints, upheld.Fingerprint...), append(part.Backers, upheld.Worker, 0)
		default:
			p := j.pageOf(span.Start)
			l.thaw(p)
			if b, _ := p.search(span); b != nil && b.Checker == 0 {
				b.Checker = upheld.Worker
				l.noteVote(p, vote{Worker: b.Checker})
				l.saveBlock(p, b)
			}
		}
	}
	if len(part.SpanSteps) > 0 {
		l.store.Set(j.archiveKey(j.record.ArchiveParts), marshal(part))
		j.record.ArchiveParts++
	}
	for _, lapse := range j.checksOf(report.Kind).Lapses {
		if lapse.Index > report.Since {
			unfinished[lapse.Page] = true
		}
	}
	return unfinished
}

// dropChecksBy is for a thawed page, and a worker whose votes are being counted again.
func (book *voteBook) dropChecksBy(w *Worker, p *page) {
	j, onTwo, isAffected := p.job, uint64(0), false
	for _, b := range p.blocks() {
		onTwo += bit(b.OnTwo) * spanOf(b).Size()
		if WorkerID(b.Checker) == w.id && w.voidThrough() > j.LogIndex() {
			b.Trial = cmp.Or(b.Trial, &schema.Trial{})
			b.Trial.FormerCheckers = append(b.Trial.FormerCheckers, b.Checker)
			b.Checker, isAffected = 0, true
			book.saveBlock(p, b)
		}
	}
	checks := j.checksOf(thirdVote)
	if !isAffected || checks == nil {
		return
	}
	if checks.Shards == 0 {
		checks.Pages = bytes.Repeat([]byte{0xff}, (j.Pages()+7)/8)
	}
	if hasBit(checks.Pages, p.number) {
		checks.Pages[p.number/8] &^= 1 << (p.number % 8)
		checks.Shards += onTwo
	}
	book.noteLapse(checks, uint32(p.number))
	book.saveJob(j)
	book.offerChecks(j)
}

func (c *clerk) noteLapse(checks *schema.Checks, page uint32) {
	forgetLapse(checks, page)
	checks.Lapses = append(checks.Lapses, &schema.Lapse{Page: page, Index: c.index})
}

func forgetLapse(checks *schema.Checks, page uint32) {
	checks.Lapses = slices.DeleteFunc(checks.Lapses, func(l *schema.Lapse) bool { return l.Page == page })
}

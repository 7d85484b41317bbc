package ledger

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A check is only as good as its checker. So a block names the worker that gave it a third or fourth vote, and the one that ran it
// on a second engine, and is owed that check again once its worker is caught or banned. In an archive the first is one more of
// the block's backers, whose catch has the block recalled. The second is listed apart, since it may share an owner with a backer.

// checkerOf returns the worker whose check of some kind has upheld the block, or zero. No block is owed both a third vote and a fourth.
func (b *block) checkerOf(kind schema.CheckKind) uint32 {
	if kind == secondEngine {
		return b.Trial.GetSampler()
	}
	return b.Checker
}

func (b *block) setChecker(kind schema.CheckKind, worker uint32) {
	former := b.checkerOf(kind)
	if former != 0 || kind == secondEngine {
		b.Trial = cmp.Or(b.Trial, &schema.Trial{})
	}
	if former != 0 && !slices.Contains(b.Trial.FormerCheckers, former) {
		b.Trial.FormerCheckers = append(b.Trial.FormerCheckers, former)
	}
	if kind == secondEngine {
		b.Trial.Sampler = worker
	} else {
		b.Checker = worker
	}
}

// noteCheckers takes those of a report, and returns the pages that it cannot end. Those have lost a checker since their round began.
func (l *Ledger) noteCheckers(j *Job, report *schema.Checked) (unfinished map[uint32]bool) {
	unfinished = map[uint32]bool{}
	part, last := &schema.ArchivePart{Since: l.index}, uint64(0)
	for _, upheld := range report.Upheld {
		span, w := packedSpan(upheld.Span).unpack(), l.Worker(WorkerID(upheld.Worker))
		if w == nil || span.Validate(j.contract) != nil || len(upheld.Fingerprint) != fingerprintBytes {
			continue
		}
		if report.Kind != secondEngine { // whose sample may fall to the block's own voter, who has the answer already
			l.creditCheck(w, span, upheld.Index)
		}
		switch {
		case w.voidThrough() > upheld.Index:
			l.noteLapse(j.checksOf(report.Kind), uint32(j.pageNumber(span.Start)))
		case j.record.Archived && report.Kind == secondEngine:
			part.Sampled, part.Samplers = append(part.Sampled, upheld.Span), append(part.Samplers, upheld.Worker)
		case j.record.Archived:
			part.SpanSteps, last = append(part.SpanSteps, upheld.Span-last), upheld.Span
			part.Fingerprints, part.Backers = append(part.Fingerprints, upheld.Fingerprint...), append(part.Backers, upheld.Worker, 0)
		default:
			p := j.pageOf(span.Start)
			l.thaw(p)
			// An earlier sampler may have run an engine that has since proved faulty.
			if b, _ := p.search(span); b != nil && (b.Checker == 0 || report.Kind == secondEngine) {
				if j.HasEnlargedPages() && b.checkerOf(report.Kind) == 0 {
					j.checksOf(report.Kind).Partly += l.owed(j, report.Kind, OwedBlock{Span: span, onTwo: b.OnTwo})
				}
				b.setChecker(report.Kind, upheld.Worker)
				l.noteVote(p, vote{Worker: upheld.Worker})
				l.saveBlock(p, b)
			}
		}
	}
	l.addToArchive(j, part)
	for _, lapse := range j.checksOf(report.Kind).Lapses {
		if lapse.Index > report.Since {
			unfinished[lapse.Page] = true
		}
	}
	return unfinished
}

// creditCheck lets a newcomer earn its record in idle time. A faulty one is then caught on a check, which costs no job its risk budget.
func (book *voteBook) creditCheck(w *Worker, span reduce.Block, index uint64) {
	if book.RulesVersion() >= 7 && w.voidThrough() <= index && w.MayVote() {
		book.credit(w, span)
	}
}

// dropChecksBy is for a thawed page, and a worker whose votes are being counted again.
func (book *voteBook) dropChecksBy(w *Worker, p *page) {
	for _, b := range p.blocks() {
		book.dropEarlySample(w, p, b)
	}
	if w.voidThrough() <= p.job.LogIndex() {
		return
	}
	for _, kind := range CheckKinds {
		owed, isAffected := uint64(0), false
		for _, b := range p.blocks() {
			isOfKind := kind == secondEngine || b.OnTwo == (kind == thirdVote)
			if isOfKind && WorkerID(b.checkerOf(kind)) == w.id {
				isAffected = true
				b.setChecker(kind, 0)
				book.saveBlock(p, b)
			}
		}
		if !isAffected {
			continue
		}
		for _, b := range p.blocks() {
			owed += bit(!b.Inherited) * book.owed(p.job, kind, OwedBlock{Span: spanOf(b), onTwo: b.OnTwo})
		}
		book.oweAgain(p.job, kind, p.number, owed)
	}
}

// dropEarlySample is for a block that may have been confirmed while its job ran. Up to the seal, the later sample makes up for it.
func (book *voteBook) dropEarlySample(w *Worker, p *page, b *block) {
	if WorkerID(b.Trial.GetEarlySampler()) == w.id && w.voidThrough() >= b.Trial.Runs[0].Index {
		b.Trial.EarlySampler = 0
		book.saveBlock(p, b)
		book.discountEarlySample(p.job, spanOf(b).Size())
	}
}

func (c *clerk) discountEarlySample(j *Job, shards uint64) {
	c.saveJob(j)
	j.record.EarlySampleShards -= min(shards, j.record.EarlySampleShards)
}

// dropArchivedSample is for a block whose sampler a search has found to be caught or banned.
func (book *jobBook) dropArchivedSample(j *Job, packed uint64) {
	span := packedSpan(packed).unpack()
	switch {
	case span.Validate(j.contract) != nil:
	case book.inLateSample(j, span) == 0:
		book.discountEarlySample(j, span.Size())
	default:
		p := j.peek(j.pageNumber(span.Start))
		book.oweAgain(j, secondEngine, p.number, book.inLateSample(j, p.span))
	}
}

// oweAgain is for a page that has lost a checker, and has so many shards to check in all.
func (c *clerk) oweAgain(j *Job, kind schema.CheckKind, page int, shards uint64) {
	checks := j.checksOf(kind)
	if checks == nil {
		return
	}
	c.saveJob(j)
	if checks.Shards == 0 {
		checks.Pages = bytes.Repeat([]byte{0xff}, (countKept(j.contract.Shards, j.pageLevel)+7)/8)
	}
	if hasBit(checks.Pages, page) {
		checks.Pages[page/8] &^= 1 << (page % 8)
		checks.Shards, checks.Done = checks.Shards+shards, checks.Done-min(shards, checks.Done)
	}
	c.noteLapse(checks, uint32(page))
	c.offerChecks(j)
}

func (c *clerk) noteLapse(checks *schema.Checks, page uint32) {
	forgetLapse(checks, page)
	checks.Lapses = append(checks.Lapses, &schema.Lapse{Page: page, Index: c.index})
}

func forgetLapse(checks *schema.Checks, page uint32) {
	checks.Lapses = slices.DeleteFunc(checks.Lapses, func(l *schema.Lapse) bool { return l.Page == page })
}

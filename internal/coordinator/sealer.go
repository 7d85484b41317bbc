package coordinator

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/room"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

const (
	// While votes are missing, a job's pages are folded every foldInterval, and tried together at most every trialInterval.
	foldInterval  = 50 * time.Millisecond
	trialInterval = 500 * time.Millisecond
	// A job that fits into its slots has no trial in its first briefShardTimes. Its runs have all begun, so to fail early would spare next to none.
	briefShardTimes = 16
	// orphanedFor outlasts the time between two tries to read a lost value.
	orphanedFor  = 30 * time.Second
	lostPerEntry = 10_000
	// No more jobs are added up whole while those that are may have rootsAtOnceBytes. A keeper needs several times that.
	rootsAtOnceBytes = 128 << 20
)

// sealing has a sealer for each running job, but for those that only wait.
type sealing struct {
	keeperPool
	sealers     []*sealer
	sealerOf    map[uint64]*sealer
	sealerTurns sealerTurns
	// regrouped says that some job's groups have changed since its parked values were last reviewed.
	regrouped bool
	// rootBytes is the sum of the sealers'.
	rootBytes int
}

// A sealer has one running job folded as its blocks are settled, so that little is left when the last vote comes.
// It goes in steps: it plans some chores, and waits until what they have made is in the ledger.
type sealer struct {
	job *ledger.Job
	// underWay counts the step's chores and proposals.
	underWay                            int
	began, nextFold, nextTrial, retryAt time.Duration
	// isPressing says that each tick looks at it, as it does at least until watchUntil.
	isPressing bool
	watchUntil time.Duration
	// busyAt is when the job last lacked votes.
	busyAt time.Duration
	// merging has the spans of the merges among them.
	merging []reduce.Block
	// packedBytes is about the size of the largest of its recent uploads, and fileBytes that of the kept files in one.
	packedBytes, fileBytes uint64
	// triedPages is how many first pages the last trial added up.
	triedPages int
	overflow   *overflow
	// rootBytes bounds its value, during a step that adds all of that up.
	rootBytes int
	// witnessed says that all its sums have their hashes in the ledger.
	witnessed bool
	sources   ledger.SourceSearch

	room.Tenant
	// The job runs only blocks that start before runsTo.
	runsTo uint64
	// It stores a block only if that ends by decidedTo, or if all is decided in the subtree so many levels above it.
	groupLevels uint8
	decidedTo   uint64
	// patientLevel bounds the groups in which its values wait only to spare the keepers.
	patientLevel uint8
	storeErr     error
	// refusedUntil is set when the disks have been too full for one of its objects.
	refusedUntil time.Duration
	moved        mark
	// Until orphanedUntil, the job counts as lacking a value that it inherits. Each try that finds none renews that.
	orphanedUntil time.Duration
	// Until mendingUntil, it counts as running shards again whose values were lost.
	mendingUntil time.Duration
}

// An overflow says that the shards before end cannot be added up, or have too many that failed. A liar can make any sum overflow,
// so it ends its job only once they are all settled, and only if no block has been overturned since.
type overflow struct {
	end, overturns uint64
	failure        *schema.Failure
}

func (r *sealing) trackSealing(j *ledger.Job, begun bool) {
	switch s, wanted := r.sealerOf[j.ID()], begun && j.Running(); {
	case wanted && s == nil:
		s = &sealer{job: j, began: r.config.Uptime()}
		r.enterRoom(s)
		r.sealers, r.sealerOf[j.ID()] = append(r.sealers, s), s
	case !wanted && s != nil:
		r.sealers = slices.DeleteFunc(r.sealers, func(other *sealer) bool { return other == s })
		delete(r.sealerOf, j.ID())
		r.rooms.tenants.Leave(&s.Tenant)
		r.regrouped = true
		r.bookRoot(s, 0)
		if j.Sealed() {
			r.config.Logger.Debug("sealed a job", "job", ledger.JobName(j.ID()), "after_last_vote", (r.config.Uptime() - s.busyAt).String())
		}
	}
}

// sealingChores starts the job's next step, if one is due.
func (r *sealing) sealingChores(s *sealer) []*Chore {
	j, now := s.job, r.config.Uptime()
	if s.busyAt == 0 || j.Unsettled() > 0 || r.dispatcher.Searching(j.ID()) {
		s.busyAt = now
	}
	if s.underWay == 0 {
		r.bookRoot(s, 0)
	}
	if s.underWay > 0 && len(s.merging) == 0 || r.rooms.Full || now < s.retryAt || now < s.nextFold && (j.Unsettled() > 0 || s.underWay > 0) {
		return nil
	}
	s.nextFold = now + foldInterval
	if s.overflow != nil && s.overflow.overturns != j.Overturns() {
		s.overflow, s.triedPages = nil, 0
	}
	dropped := r.dropUnwitnessed(s)
	switch version, complete := j.Complete(); {
	case dropped:
	case s.underWay > 0: // merges differ so much in length that more start before the last has ended
		return r.mergingChores(s)
	case s.overflow != nil && j.Screening():
		r.proposeStep(s, &schema.Command{Op: &schema.Command_Seal{Seal: j.ID()}})
	case s.overflow != nil && j.SettledTo(s.overflow.end):
		r.proposeStep(s, &schema.Command{Op: &schema.Command_Fail{Fail: &schema.Fail{Job: j.ID(), Failure: s.overflow.failure}}})
	case r.searchesSources(s):
	case complete && (r.dispatcher.Searching(j.ID()) || r.rootBytes >= rootsAtOnceBytes):
	case complete:
		return []*Chore{r.finishingChore(s, version)}
	case s.mayTry(now) && r.rootBytes < rootsAtOnceBytes && !r.endsSoon(s, now):
		return r.trialChores(s, now)
	case j.Bulky() || s.Pressure >= room.Scarce:
		return r.mergingChores(s)
	default:
		return r.foldingChores(s)
	}
	return nil
}

// searchesSources takes one step through the archives of the job's sources, and reports whether the job must wait for more.
func (r *sealing) searchesSources(s *sealer) bool {
	recall, done := r.ledger.SearchSources(s.job, &s.sources)
	if recall != nil {
		s.underWay++
		r.Propose(&schema.Command{Op: &schema.Command_Recall{Recall: recall}}, func(outcome ledger.Outcome) {
			s.underWay--
			if outcome.Err != nil {
				s.sources = ledger.SourceSearch{}
			}
		})
	}
	return !done
}

func (r *sealing) bookRoot(s *sealer, bytes int) {
	r.rootBytes, s.rootBytes = r.rootBytes-s.rootBytes+bytes, bytes
}

// beforeOverflow leaves out the plans that are of no use while the job has an overflow.
func (s *sealer) beforeOverflow(plans []ledger.Plan) []ledger.Plan {
	return slices.DeleteFunc(plans, func(plan ledger.Plan) bool { return s.overflow != nil && plan.Span.End() >= s.overflow.end })
}

// step returns one chore of a step. Its errors are dealt with after propose, which must skip them.
func (r *sealing) step(s *sealer, product keeper.Product, plans []ledger.Plan, propose func([]keeper.Agreed)) *Chore {
	overturns := s.job.Overturns()
	s.underWay++
	if product == keeper.Root || product == keeper.Trial {
		r.bookRoot(s, keeper.MostRootBytes(s.job.Contract()))
	}
	return r.newChore(s.job, product, keeper.Stored(plans), func(agreed []keeper.Agreed) {
		s.underWay--
		if s.job.Running() { // otherwise its values may have gone with it
			propose(agreed)
			r.mend(s, overturns, plans, agreed)
		}
	})
}

func (r *sealing) proposeStep(s *sealer, command *schema.Command) {
	s.underWay++
	r.proposeAgreed(s.job, command, func() { s.underWay-- })
}

// mend notes overflows, and has lost values made again. All else is tried again after a while.
func (r *sealing) mend(s *sealer, overturns uint64, plans []ledger.Plan, agreed []keeper.Agreed) {
	j, now := s.job, r.config.Uptime()
	var lost []*schema.Subtree
	var trouble, damage error
	for i, made := range agreed {
		piece := plans[i].Pieces[made.Piece]
		switch err := made.Err(); {
		case err == nil:
			continue
		case errors.Is(err, reduce.ErrOverflow):
			if s.overflow == nil || piece.Span.End() < s.overflow.end {
				s.overflow = &overflow{piece.Span.End(), overturns, made.Failure()}
			}
			continue
		case !errors.Is(err, keeper.ErrLost):
			trouble = err
		case r.inherits(j, piece):
			s.orphanedUntil = now + orphanedFor
		case piece.Object != nil && !r.ledger.Holds(ledger.NameOf(piece.Object)): // it has been dropped meanwhile
		default:
			damage = err
			lost = append(lost, nameOfLost(piece))
			for _, after := range made.AlsoLost {
				lost = append(lost, nameOfLost(plans[i].Pieces[made.Piece+after]))
			}
		}
		s.retryAt = now + storeRetry
	}
	r.noteStoring(j.ID(), trouble)
	for pieces := range slices.Chunk(lost, lostPerEntry) {
		s.underWay++
		r.Propose(&schema.Command{Op: &schema.Command_Lose{Lose: &schema.Lose{Job: j.ID(), Pieces: pieces}}}, func(outcome ledger.Outcome) {
			s.underWay--
			if outcome.Err != nil {
				return // a leader that has been deposed unawares looks for values that the others have rightly deleted
			}
			s.mendingUntil = now + orphanedFor
			r.config.Logger.Error("a value is lost, so it is made again", "job", ledger.JobName(j.ID()), "error", damage)
			if r.config.OnDamage != nil && slices.ContainsFunc(pieces, func(piece *schema.Subtree) bool { return piece.Object == nil }) {
				r.config.OnDamage(damage)
			}
		})
	}
}

func nameOfLost(piece ledger.Piece) *schema.Subtree {
	lost := subtreeOf(piece.Span)
	lost.Object = piece.Object
	if piece.Object == nil {
		lost.Hash = piece.Hash[:]
	}
	return lost
}

// inherits reports whether a piece is one of the job that j extends. No run of j can bring that back.
func (r *sealing) inherits(j *ledger.Job, piece ledger.Piece) bool {
	parent := r.ledger.Job(j.Order().Extends)
	return piece.Inherited || parent != nil && piece.Object != nil && slices.ContainsFunc(parent.KeptPieces(), func(kept ledger.Piece) bool {
		return kept.Span == piece.Span && kept.Object != nil && nameOf(kept.Object) == nameOf(piece.Object)
	})
}

func (s *sealer) mayTry(now time.Duration) bool {
	return now >= s.nextTrial && s.overflow == nil && s.job.Unsettled() > 0 && s.job.FoldedPages() > keeper.TrialAfter(s.job.Contract(), s.triedPages)
}

func (r *sealing) endsSoon(s *sealer, now time.Duration) bool {
	j := s.job
	return (now-s.began).Seconds() < briefShardTimes*j.ShardSeconds() && j.Contract().Shards <= uint64(r.dispatcher.Slots(j.ID())) && !j.Order().Abreast
}

// trialChores add up the job's first pages as they grow in number. So a job that must overflow ends early.
// That is a step of its own, since a merge could drop a page under it.
func (r *sealing) trialChores(s *sealer, now time.Duration) []*Chore {
	s.nextTrial, s.nextFold = now+trialInterval, 0
	pages := s.job.KeptPieces()
	if len(pages) <= keeper.TrialAfter(s.job.Contract(), s.triedPages) {
		return nil
	}
	s.triedPages = len(pages)
	return []*Chore{r.step(s, keeper.Trial, []ledger.Plan{{Pieces: pages}}, func([]keeper.Agreed) {})}
}

func (r *sealing) finishingChore(s *sealer, version uint64) *Chore {
	j, key := s.job, r.config.SigningKey
	chore := r.step(s, keeper.Root, []ledger.Plan{{Pieces: j.KeptPieces()}}, func(agreed []keeper.Agreed) {
		made := agreed[0]
		if made.Err() != nil {
			return
		}
		finish := &schema.Finish{Job: j.ID(), Version: version, Result: &schema.Result{Root: made.Hash[:]}, Root: r.proposeParts(j.ID(), j.RootKey(), made.Value)}
		if made.SealText != nil {
			finish.Result.Hash, finish.Result.Seal = made.Result[:], slices.Concat(made.SealText, ed25519.Sign(key, made.SealText))
		}
		finish.Witness, finish.PoolKey = made.Witness, key.Public().(ed25519.PublicKey)
		r.proposeStep(s, &schema.Command{Op: &schema.Command_Finish{Finish: finish}})
	})
	if !j.Screening() {
		chore.task.Seal = &bundle.Seal{
			Job: ledger.JobName(j.ID()), Name: j.Settings().Name, Assurance: AssuranceName(j.Order().Assurance),
			SealedAt: r.Date().UTC().Truncate(time.Second), Submitted: contract.Hash(j.Order().SubmittedKernel),
			PoolKey: bundle.PublicKey(key.Public().(ed25519.PublicKey)), LeastLevel: j.SealedLeastLevel(),
		}
		_ = chore.task.Seal.NameSources(sourceOf(r.ledger, j)) // a job that has lost a source has no export
	}
	return chore
}

// AssuranceName returns an assurance as a job file spells it.
func AssuranceName(assurance schema.Assurance) string {
	return strings.ToLower(strings.TrimPrefix(assurance.String(), "ASSURANCE_"))
}

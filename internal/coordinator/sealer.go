package coordinator

import (
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

const (
	// While votes are missing, a job's pages are folded every foldInterval, and its root every rootInterval.
	foldInterval = 50 * time.Millisecond
	rootInterval = 500 * time.Millisecond
	// orphanedFor outlasts the time between two tries to read a lost value.
	orphanedFor = 30 * time.Second
)

// A sealer folds one running job as its blocks are settled: blocks into pages,
// and the first pages towards the root. So little is left when the last vote comes.
type sealer struct {
	job *ledger.Job
	// busy lasts from planning a chore until its proposal has finished.
	busy               bool
	nextFold, nextRoot time.Duration
	retryAt            time.Duration
	overflow           *overflow

	// The job runs only blocks that start before runsTo.
	room   room
	runsTo uint64
	// It stores a block only if that ends by decidedTo, or if all is decided in the subtree so many levels above it.
	groupLevels uint8
	decidedTo   uint64
	storeErr    error
	moved       mark
	// Until orphanedUntil, the job counts as lacking a value that it inherits. Each try that finds none renews that.
	orphanedUntil time.Duration

	// The pages that root holds so far. Only the chore under way touches these.
	root     *reduce.Folder
	versions []uint64
	hashes   []contract.Hash
}

// A folding is one step of a sealer.
type folding struct {
	run func(valueSource) error
	// propose, if set, puts what run found in the log, and calls done once that has finished.
	propose func(done func(ledger.Outcome))
	// upheld reports whether the values that overflowed in run are still the job's, and all before them are settled.
	upheld func() bool
}

func (r *reign) trackSealing(j *ledger.Job, begun bool) {
	switch s, wanted := r.sealerOf[j.ID()], begun && j.Running(); {
	case wanted && s == nil:
		s = &sealer{job: j, root: reduce.NewFolder(j.Contract(), 0)}
		r.sealers, r.sealerOf[j.ID()] = append(r.sealers, s), s
	case !wanted && s != nil:
		r.sealers = slices.DeleteFunc(r.sealers, func(other *sealer) bool { return other == s })
		delete(r.sealerOf, j.ID())
	}
}

// sealingChore returns nil if nothing is due.
func (r *reign) sealingChore(s *sealer) *Chore {
	if s.busy || r.rooms.Full || r.config.Uptime() < s.retryAt {
		return nil
	}
	f := r.planFolding(s)
	if f == nil {
		return nil
	}
	s.busy = true
	return &Chore{reign: r, run: f.run, finish: func(err error) { r.finishFolding(s, f, err) }}
}

func (r *reign) planFolding(s *sealer) *folding {
	now := r.config.Uptime()
	if version, complete := s.job.Complete(); complete {
		if r.dispatcher.Hunting(s.job.ID()) {
			return nil
		}
		return r.planFinish(s, version)
	}
	if now >= s.nextRoot {
		s.nextRoot = now + rootInterval
		if pieces := s.job.KeptPieces(); len(pieces) > len(s.versions) {
			run := func(source valueSource) error { return s.foldRoot(source, pieces) }
			return &folding{run: run, upheld: func() bool { return s.job.Upholds(pieces) }}
		}
	}
	if now < s.nextFold && s.job.Unsettled() > 0 {
		return nil
	}
	s.nextFold = now + foldInterval
	if s.job.Bulky() || s.room >= scarce {
		return r.planMerges(s)
	}
	if plans := r.ledger.FoldPlans(s.job, foldPages, foldBlocks); len(plans) > 0 {
		return r.planFolds(s, plans)
	}
	return nil
}

func (r *reign) finishFolding(s *sealer, f *folding, err error) {
	done := func(ledger.Outcome) { s.busy = false }
	switch {
	case err == nil && f.propose != nil:
		f.propose(done)
	case errors.Is(err, reduce.ErrOverflow):
		r.judgeOverflow(s, f, err, done)
	default:
		if s.busy = false; err != nil {
			r.foldingFailed(s, err)
		}
	}
}

// foldingFailed has lost values computed again, and leaves a damaged store to another leader. All else is tried again.
func (r *reign) foldingFailed(s *sealer, errs ...error) {
	if !s.job.Running() {
		return // its values have gone with it
	}
	s.retryAt = r.config.Uptime() + storeRetry
	lost := &schema.Lose{Job: s.job.ID()}
	for _, err := range errs {
		switch failed, ofObject := errors.AsType[objectError](err); {
		case err == nil, errors.Is(err, reduce.ErrOverflow):
		case !ofObject:
			s.retryAt = math.MaxInt64
			r.config.Logger.Error("cannot fold a job", "job", ledger.JobName(s.job.ID()), "error", err)
			if r.config.OnDamage != nil {
				r.config.OnDamage(err)
			}
			return
		case !errors.Is(err, objects.ErrNotFound):
			r.noteStoring(s.job.ID(), err)
		case r.inherits(s.job, failed.piece):
			s.orphanedUntil = r.config.Uptime() + orphanedFor
		case r.ledger.Holds(ledger.NameOf(failed.piece.Object)):
			span := failed.piece.Span
			r.config.Logger.Error("a value is lost, so its shards are run again", "job", ledger.JobName(s.job.ID()), "shards", span.String())
			lost.Pieces = append(lost.Pieces, &schema.Subtree{Start: span.Start, Level: uint32(span.Level), Object: failed.piece.Object})
		}
	}
	if len(lost.Pieces) > 0 {
		r.Propose(&schema.Command{Op: &schema.Command_Lose{Lose: lost}}, nil)
	}
}

// inherits reports whether a piece is one of the job that j extends. No run of j can bring that back.
func (r *reign) inherits(j *ledger.Job, piece ledger.Piece) bool {
	parent := r.ledger.Job(j.Order().Extends)
	return parent != nil && slices.ContainsFunc(parent.KeptPieces(), func(kept ledger.Piece) bool {
		return kept.Span == piece.Span && kept.Object != nil && nameOf(kept.Object) == nameOf(piece.Object)
	})
}

// judgeOverflow fails a job only for values that have their quorum, since a liar can make any sum overflow.
func (r *reign) judgeOverflow(s *sealer, f *folding, err error, done func(ledger.Outcome)) {
	j := s.job
	s.forgetRoot()
	switch {
	case !j.Running():
	case j.Screening():
		r.Propose(&schema.Command{Op: &schema.Command_Seal{Seal: j.ID()}}, done)
	case f.upheld():
		fail := &schema.Fail{Job: j.ID(), Failure: &schema.Failure{Text: []byte(err.Error() + "\n")}}
		r.Propose(&schema.Command{Op: &schema.Command_Fail{Fail: fail}}, done)
	default:
		s.busy = false
	}
}

func (s *sealer) forgetRoot() {
	s.root.Reset(0)
	s.versions, s.hashes = nil, nil
}

// foldRoot brings root up to pieces. It starts again if a page that it holds has been overturned.
func (s *sealer) foldRoot(source valueSource, pieces []ledger.Piece) error {
	for i, version := range s.versions {
		if pieces[i].Version != version {
			s.forgetRoot()
			break
		}
	}
	for _, piece := range pieces[len(s.versions):] {
		hash, err := addPiece(s.root, source, piece)
		if err != nil {
			return err
		}
		s.versions, s.hashes = append(s.versions, piece.Version), append(s.hashes, hash)
	}
	return nil
}

func (r *reign) planFinish(s *sealer, version uint64) *folding {
	j, c, pieces := s.job, s.job.Contract(), s.job.KeptPieces()
	assurance, key := j.Order().Assurance, r.config.SigningKey
	seal := bundle.Seal{
		Job: ledger.JobName(j.ID()), Name: j.Settings().Name, Assurance: AssuranceName(assurance),
		SealedAt: r.config.Date().UTC().Truncate(time.Second),
		Contract: c.Hash(), Submitted: contract.Hash(j.Order().SubmittedKernel),
	}
	var encoded []byte
	result := new(schema.Result)
	run := func(source valueSource) error {
		if err := s.foldRoot(source, pieces); err != nil {
			return err
		}
		root, err := s.root.Value()
		if err != nil {
			return err
		}
		encoded = root.Encode()
		rootHash := contract.HashOf(encoded)
		result.Root = rootHash[:]
		if assurance != schema.Assurance_ASSURANCE_SCREENING {
			seal.Subtrees, seal.Result = bundle.SubtreesHash(s.hashes), reduce.ResultHash(c, root)
			result.Hash, result.Seal = seal.Result[:], bundle.Sign(key, seal)
		}
		return nil
	}
	propose := func(done func(ledger.Outcome)) {
		finish := &schema.Finish{Job: j.ID(), Version: version, Result: result, Root: r.proposeParts(j.ID(), j.RootKey(), encoded)}
		r.Propose(&schema.Command{Op: &schema.Command_Finish{Finish: finish}}, done)
	}
	return &folding{run: run, propose: propose, upheld: func() bool { return j.Upholds(pieces) }}
}

// AssuranceName returns an assurance as a job file spells it.
func AssuranceName(assurance schema.Assurance) string {
	return strings.ToLower(strings.TrimPrefix(assurance.String(), "ASSURANCE_"))
}

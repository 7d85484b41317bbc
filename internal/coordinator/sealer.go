package coordinator

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/reduce"
)

const (
	// While votes are missing, a job's pages are folded every foldInterval, and its root every rootInterval.
	foldInterval = 50 * time.Millisecond
	rootInterval = 500 * time.Millisecond
)

// A sealer folds one running job as its blocks are settled: blocks into pages,
// and the first pages towards the root. So little is left when the last vote comes.
type sealer struct {
	job *ledger.Job
	// busy lasts from planning a chore until its proposal has finished.
	busy               bool
	nextFold, nextRoot time.Duration

	// The pages that root holds so far. Only the chore under way touches these.
	root     *reduce.Folder
	versions []uint64
	hashes   []contract.Hash
}

// A Chore is slow work on the store. The caller gets it from [Core.Chores], may
// run it on any goroutine, and then hands it to [Core.FinishChore].
type Chore struct {
	reign  *reign
	sealer *sealer
	run    func(replica.Reader) error
	// propose puts what run found in the log, and calls done once that has finished.
	propose func(done func(ledger.Outcome))
	// basis returns the kept subtrees that run was folding when it failed.
	basis func() []ledger.Piece
	err   error
}

// Run does the chore. It touches nothing that the core does.
func (c *Chore) Run(store replica.Reader) { c.err = c.run(store) }

func (r *reign) trackSealing(j *ledger.Job) {
	at := slices.IndexFunc(r.sealers, func(s *sealer) bool { return s.job == j })
	switch {
	case j.Running() && at < 0:
		r.sealers = append(r.sealers, &sealer{job: j, root: reduce.NewFolder(j.Contract(), 0)})
	case !j.Running() && at >= 0:
		r.sealers = slices.Delete(r.sealers, at, at+1)
	}
}

// Chores returns those that are due. The caller asks after each tick.
func (c *Core) Chores() []*Chore {
	r := c.reign
	if r == nil || c.ledger.Pool().Halted != "" {
		return nil
	}
	var chores []*Chore
	for _, s := range r.sealers {
		if s.busy {
			continue
		}
		if chore := r.planChore(s); chore != nil {
			chore.reign, chore.sealer, s.busy = r, s, true
			chores = append(chores, chore)
		}
	}
	return chores
}

func (r *reign) planChore(s *sealer) *Chore {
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
			run := func(store replica.Reader) error { return s.foldRoot(store, pieces) }
			return &Chore{run: run, basis: func() []ledger.Piece { return pieces }}
		}
	}
	if now < s.nextFold && s.job.Unsettled() > 0 {
		return nil
	}
	s.nextFold = now + foldInterval
	if plans := r.ledger.FoldPlans(s.job, foldPages); len(plans) > 0 {
		return r.planFolds(s, plans)
	}
	return nil
}

// FinishChore proposes what a chore has found.
func (c *Core) FinishChore(chore *Chore) {
	r, s := chore.reign, chore.sealer
	done := func(ledger.Outcome) { s.busy = false }
	switch {
	case r.over() || !s.job.Running():
	case errors.Is(chore.err, reduce.ErrOverflow):
		r.judgeOverflow(chore, done)
	case chore.err != nil:
		// The job stays busy, and so unsealed, until another leader tries with its own disk.
		c.config.Logger.Error("cannot fold a job", "job", ledger.JobName(s.job.ID()), "error", chore.err)
		if c.config.OnDamage != nil {
			c.config.OnDamage(chore.err)
		}
	case chore.propose != nil:
		chore.propose(done)
	default:
		s.busy = false
	}
}

// judgeOverflow fails a job only for values that have their quorum, since a liar can make any sum overflow.
func (r *reign) judgeOverflow(chore *Chore, done func(ledger.Outcome)) {
	s, j := chore.sealer, chore.sealer.job
	s.forgetRoot()
	switch {
	case j.Order().Assurance == schema.Assurance_ASSURANCE_SCREENING:
		r.Propose(&schema.Command{Op: &schema.Command_Seal{Seal: j.ID()}}, done)
	case j.Upholds(chore.basis()):
		fail := &schema.Fail{Job: j.ID(), Failure: &schema.Failure{Text: []byte(chore.err.Error() + "\n")}}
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
func (s *sealer) foldRoot(store replica.Reader, pieces []ledger.Piece) error {
	for i, version := range s.versions {
		if pieces[i].Version != version {
			s.forgetRoot()
			break
		}
	}
	for _, piece := range pieces[len(s.versions):] {
		hash, err := addPiece(s.root, store, piece)
		if err != nil {
			return err
		}
		s.versions, s.hashes = append(s.versions, piece.Version), append(s.hashes, hash)
	}
	return nil
}

func (r *reign) planFinish(s *sealer, version uint64) *Chore {
	j, c, pieces := s.job, s.job.Contract(), s.job.KeptPieces()
	assurance, key := j.Order().Assurance, r.config.SigningKey
	seal := bundle.Seal{
		Job: ledger.JobName(j.ID()), Name: j.Settings().Name, Assurance: AssuranceName(assurance),
		SealedAt: r.config.Date().UTC().Truncate(time.Second),
		Contract: c.Hash(), Submitted: contract.Hash(j.Order().SubmittedKernel),
	}
	var encoded []byte
	result := new(schema.Result)
	run := func(store replica.Reader) error {
		if err := s.foldRoot(store, pieces); err != nil {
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
	return &Chore{run: run, propose: propose, basis: func() []ledger.Piece { return pieces }}
}

// AssuranceName returns an assurance as a job file spells it.
func AssuranceName(assurance schema.Assurance) string {
	return strings.ToLower(strings.TrimPrefix(assurance.String(), "ASSURANCE_"))
}

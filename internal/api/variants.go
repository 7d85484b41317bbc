package api

import (
	"cmp"
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/room"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/jobfile"
)

const (
	// maxVariantsBytes leaves each of the most variants over a kilobyte of JSON.
	maxVariantsBytes = 16 << 20
	// maxVariantsEntryBytes leaves room in a log entry for what every command has.
	maxVariantsEntryBytes = replica.MaxEntryBytes - 64<<10
	// mostMissing hashes fit in a refusal.
	mostMissing = jobfile.MaxVariants
	// Each form looks at the ledger about ten times, and a busy leader lets requests in only between its steps. So formsAtOnce share those turns.
	formsAtOnce = 128
)

// submitVariants checks everything before its one command, so the sweep gets all of them or none.
func (s *server) submitVariants(c *call, wanted client.NewVariants) (any, error) {
	if n := len(wanted.Variants); n == 0 || n > jobfile.MaxVariants || len(wanted.Forms) > n {
		return nil, invalid("a sweep needs from 1 to %d variants, and no more forms than variants", jobfile.MaxVariants)
	}
	defer c.showLife()()
	request := &schema.SubmitVariants{Seed: coordinator.NewID()}
	for i, v := range wanted.Variants {
		variant, err := variantFor(v, wanted.Forms)
		if err != nil {
			return nil, invalid("variant %d: %v", i+1, err)
		}
		request.Variants = append(request.Variants, variant)
	}
	return s.withFiles(c, func() (_ any, err error) {
		if request.Forms, err = s.findForms(c, wanted.Forms); err != nil {
			return nil, err
		}
		request.Set = request.Forms[0].Order.Set
		release, err := s.letVariantsIn(c, request)
		if err != nil {
			return nil, err
		}
		defer release()
		return s.command(c, 0, &schema.Command{Op: &schema.Command_SubmitVariants{SubmitVariants: request}})
	})
}

// variantFor keeps only the arguments that differ from the form's.
func variantFor(v client.NewVariant, forms []client.Submission) (*schema.Variant, error) {
	if v.Form < 0 || v.Form >= len(forms) || len(v.Args) != len(forms[v.Form].Args) {
		return nil, errors.New("it must name one of the forms, and have as many args as that")
	}
	variant := &schema.Variant{Form: uint32(v.Form), Parameters: jobfile.Assignments(v.Parameters)}
	for i, text := range v.Args {
		if text != forms[v.Form].Args[i] {
			variant.Args = append(variant.Args, &schema.Argument{Index: uint32(i), Text: text})
		}
	}
	return variant, checkParameters(v.Parameters)
}

// findForms refuses with the files that any of them lacks, so that one round of uploads is enough.
func (s *server) findForms(c *call, submissions []client.Submission) ([]*schema.Submit, error) {
	if len(submissions) == 0 {
		return nil, invalid("forms is missing")
	}
	forms, errs := make([]*schema.Submit, len(submissions)), make([]error, len(submissions))
	var finding errgroup.Group
	finding.SetLimit(formsAtOnce)
	var heavy sync.Mutex
	var refused atomic.Bool
	for i := 0; i < len(submissions) && !refused.Load() && c.Context().Err() == nil; i++ {
		finding.Go(func() error {
			if forms[i], errs[i] = s.findForm(c, submissions[i], submissions[0].Kernel, &heavy); errs[i] != nil && missingIn(errs[i]) == nil {
				refused.Store(true)
			}
			return nil
		})
	}
	_ = finding.Wait() // errs has them in order
	var missing []contract.Hash
	for _, err := range append(errs, c.Context().Err()) {
		if err != nil && missingIn(err) == nil {
			return nil, err
		}
		missing = append(missing, missingIn(err)...)
	}
	if len(missing) == 0 {
		return forms, nil
	}
	slices.SortFunc(missing, func(a, b contract.Hash) int { return slices.Compare(a[:], b[:]) })
	missing = slices.Compact(missing)
	return nil, missingFiles(missing[:min(len(missing), mostMissing)])
}

func missingIn(err error) []contract.Hash {
	if refusal, ok := errors.AsType[*client.Error](err); ok && len(refusal.Missing) > 0 {
		return refusal.Missing
	}
	return nil
}

// findForm holds heavy while it reads other jobs' outputs or inputs' indexes, or has a further kernel admitted. A call has the room for one of those.
func (s *server) findForm(c *call, submission client.Submission, firstKernel contract.Hash, heavy *sync.Mutex) (*schema.Submit, error) {
	if submission.Key != "" || submission.Set != "" || submission.Place != "" || len(submission.Parameters) > 0 || submission.Afresh {
		return nil, invalid("a form has no key, set, place, parameters or afresh")
	}
	submission.Set, submission.Place, submission.Abreast = c.PathValue("job"), "form", true
	isHeavy := len(submission.KeptInputs) > 0 || submission.Kernel != firstKernel
	if isHeavy {
		heavy.Lock()
		defer heavy.Unlock()
	}
	terms, form, err := s.draft(c, submission)
	if err != nil {
		return nil, err
	}
	if !isHeavy && hasIndexes(terms) {
		heavy.Lock()
		defer heavy.Unlock()
	}
	if err := s.findFiles(c, submission.Kernel, terms, form.Order); err != nil {
		return nil, err
	}
	if err := invalidIf(terms.Validate()); err != nil {
		return nil, err
	}
	form.Order.Analyst, form.Order.Contract, form.Order.Place = c.account.Name, terms.Encode(), ""
	return form, nil
}

// letVariantsIn is [server.letIn] for the variants that a sweep lacks.
func (s *server) letVariantsIn(c *call, request *schema.SubmitVariants) (release func(), err error) {
	all, err := ledger.ReadVariants(request)
	if err != nil {
		return nil, err
	}
	contracts, orders := make([]*contract.Contract, len(all.Variants)), make([]*schema.Order, len(all.Variants))
	for i := range all.Variants {
		terms, submit := all.At(i)
		if err := cmp.Or(terms.Validate(), checkSettings(submit.Settings)); err != nil {
			return nil, invalid("variant %d: %v", i+1, err)
		}
		contracts[i], orders[i] = terms, submit.Order
	}
	for forms := range slices.Chunk(request.Forms, formsAtOnce) {
		if err := s.check(func(l *ledger.Ledger) error { return s.checkForms(l, c.account.Name, forms) }); err != nil {
			return nil, err
		}
	}
	if request.SizeVT() > maxVariantsEntryBytes {
		return nil, refuse(http.StatusRequestEntityTooLarge, "the variants differ in too much to be submitted at once: submit each as a job of the sweep")
	}
	release = func() {}
	err = s.check(func(l *ledger.Ledger) (err error) {
		set := l.Set(request.Set)
		if set == nil || set.Record().Kind != schema.SetKind_SET_KIND_SWEEP {
			return refuse(http.StatusNotFound, "you have no sweep %.40q", c.PathValue("job"))
		}
		var lacking room.Request
		for i, order := range orders {
			if !set.Fills(order.Place) {
				lacking.Add(l.NeedOfNew(contracts[i], order))
			}
		}
		if lacking.Jobs > 0 {
			release, err = s.bookJobs(l, c.account.Name, lacking)
		}
		return err
	})
	return release, err
}

func (s *server) checkForms(l *ledger.Ledger, analyst string, forms []*schema.Submit) error {
	for _, form := range forms {
		form.LostPacks = s.lostPacks(l, form.Order)
		placed, _, err := l.Placed(form)
		if err == nil {
			err = cmp.Or(checkMayReadFiles(l, analyst, form.Order.KeptBy...), checkGroup(l, placed))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

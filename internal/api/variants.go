package api

import (
	"cmp"
	"errors"
	"net/http"
	"slices"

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
func (s *server) findForms(c *call, submissions []client.Submission) (forms []*schema.Submit, _ error) {
	if len(submissions) == 0 {
		return nil, invalid("forms is missing")
	}
	var missing []contract.Hash
	for _, submission := range submissions {
		if submission.Key != "" || submission.Set != "" || submission.Place != "" || len(submission.Parameters) > 0 || submission.Afresh {
			return nil, invalid("a form has no key, set, place, parameters or afresh")
		}
		submission.Set, submission.Place, submission.Abreast = c.PathValue("job"), "form", true
		terms, form, err := s.draft(c, submission)
		if err == nil {
			err = s.findFiles(c, submission.Kernel, terms, form.Order)
		}
		if refusal, ok := errors.AsType[*client.Error](err); ok && len(refusal.Missing) > 0 {
			missing = append(missing, refusal.Missing...)
			continue
		} else if err != nil {
			return nil, err
		}
		if err := invalidIf(terms.Validate()); err != nil {
			return nil, err
		}
		form.Order.Analyst, form.Order.Contract, form.Order.Place = c.account.Name, terms.Encode(), ""
		forms = append(forms, form)
	}
	if len(missing) == 0 {
		return forms, nil
	}
	slices.SortFunc(missing, func(a, b contract.Hash) int { return slices.Compare(a[:], b[:]) })
	missing = slices.Compact(missing)
	return nil, missingFiles(missing[:min(len(missing), mostMissing)])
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
	for _, form := range request.Forms {
		err := s.check(func(l *ledger.Ledger) error {
			form.LostPacks = s.lostPacks(l, form.Order)
			placed, _, err := l.Placed(form)
			if err != nil {
				return err
			}
			return cmp.Or(checkMayReadFiles(l, c.account.Name, form.Order.KeptBy...), checkGroup(l, placed))
		})
		if err != nil {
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

package ledger

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A sweep's variants come in one entry, so a crash or a refusal leaves all of them or none. Most differ only in a few
// arguments. So the entry has each different job once, as a form, and for each variant only what it changes in its form.

// Variants makes the submissions that such an entry stands for.
type Variants struct {
	*schema.SubmitVariants
	terms []*contract.Contract // of each form
}

// ReadVariants refuses a request in which a variant names a form or an argument that there is not.
func ReadVariants(request *schema.SubmitVariants) (Variants, error) {
	all := Variants{SubmitVariants: request}
	for _, form := range request.Forms {
		terms, err := contract.Decode(form.Order.GetContract())
		if err != nil {
			return all, Refusal(err.Error())
		}
		all.terms = append(all.terms, terms)
	}
	for i, v := range request.Variants {
		isBeyond := func(arg *schema.Argument) bool { return int(arg.Index) >= len(all.terms[v.Form].Args) }
		if int(v.Form) >= len(all.terms) || slices.ContainsFunc(v.Args, isBeyond) {
			return all, refuse("variant %d does not fit its form", i+1)
		}
	}
	return all, nil
}

// At returns a variant's contract, which may be invalid, and its submission, which has no id yet.
func (all Variants) At(i int) (*contract.Contract, *schema.Submit) {
	v := all.Variants[i]
	terms, submit := *all.terms[v.Form], all.Forms[v.Form].CloneVT()
	terms.Args = slices.Clone(terms.Args)
	for _, arg := range v.Args {
		terms.Args[arg.Index] = arg.Text
	}
	order := submit.Order
	order.Contract, order.Set, order.Place, order.Parameters = terms.Encode(), all.Set, strconv.Itoa(i+1), v.Parameters
	if submit.Settings == nil {
		submit.Settings = &schema.Settings{}
	}
	number := fmt.Sprintf("variant:%d/%d", i+1, len(all.Variants))
	submit.Settings.Labels = edited(submit.Settings.Labels, append([]string{number}, v.Parameters...), nil)
	return &terms, submit
}

// submitVariants makes those that the sweep lacks.
func (l *Ledger) submitVariants(request *schema.SubmitVariants) error {
	s := l.Set(request.Set)
	if s == nil || s.record.Kind != schema.SetKind_SET_KIND_SWEEP {
		return ErrNoSuchSet
	}
	jobs, err := l.missingVariants(s, request)
	if err != nil {
		return err
	}
	if most := l.mostSetJobs(); len(s.jobs)+len(jobs) > most {
		return refuse("%s would have over %d jobs: delete some of its earlier ones", s.name(), most)
	}
	id := request.Seed
	for _, j := range jobs {
		id = l.freeIDAfter(id)
		j.record.Order.Id = id
		l.stamp(j.record) // again, since each takes the serial after the last
		l.start(j)
	}
	for _, form := range request.Forms {
		l.takeFilesOf(form)
	}
	l.outcome.Job = s.ID()
	return nil
}

// missingVariants checks every variant, and changes nothing.
func (l *Ledger) missingVariants(s *Set, request *schema.SubmitVariants) (jobs []*Job, _ error) {
	all, err := ReadVariants(request)
	if err != nil {
		return nil, err
	}
	for i := range all.Variants {
		_, submit := all.At(i)
		order, member, err := l.Placed(submit)
		switch {
		case err != nil:
			return nil, err
		case member == nil:
			j, err := l.checkedJob(order, submit.Settings)
			if err != nil {
				return nil, err
			}
			jobs = append(jobs, j)
		case member.State() == schema.State_STATE_CANCELLED:
			return nil, refuse("sweep %s was submitted before, and its variant %d was stopped or cancelled: choose another id to run it again", s.record.Key, i+1)
		}
	}
	return jobs, nil
}

// Fills reports whether a place has a current job.
func (s *Set) Fills(place string) bool { return s.holderOf(place) != nil }

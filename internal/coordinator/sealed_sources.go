package coordinator

import (
	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

// sourceOf returns a job as [bundle.Seal.NameSources] reads it.
func sourceOf(l *ledger.Ledger, j *ledger.Job) bundle.Source {
	source := bundle.Source{Contract: j.Contract(), Submitted: contract.Hash(j.Order().SubmittedKernel)}
	source.Origin = func(input int) (bundle.Source, error) {
		origin := l.Job(j.Order().KeptBy[input])
		if origin == nil || origin.Contract() == nil {
			return bundle.Source{}, ledger.ErrNoSuchJob
		}
		return sourceOf(l, origin), nil
	}
	return source
}

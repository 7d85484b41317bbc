package api

import (
	"errors"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// checkExportable refuses a job that could be sealed and yet never exported.
// It leaves a source that cannot be read to the later checks, which name it.
func (s *server) checkExportable(c *call, terms *contract.Contract, order *schema.Order) error {
	source := bundle.Source{Contract: terms}
	s.files.Supply(c.Context(), &source, order.KeptBy...)
	if err := bundle.CheckListing(source); errors.Is(err, bundle.ErrTooManyFiles) {
		return invalidIf(err)
	}
	return nil
}

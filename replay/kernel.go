package replay

import (
	"errors"
	"fmt"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// CheckKernel refuses an export unless its kernel as submitted is the one that the
// contract's kernel was made from. A reviewer reads or rebuilds the first, and the
// shards run the second. The seal names both, but whoever signs it can name any two.
func CheckKernel(export *bundle.Export) error {
	submitted, err := export.SubmittedKernel()
	if err != nil {
		return err
	}
	admitted, err := sandbox.Admit(submitted)
	if err == nil && contract.HashOf(admitted) != export.Contract.Kernel {
		err = errors.New("admitting it gives another module")
	}
	if err != nil {
		return &bundle.PartError{Part: "kernel-submitted.wasm", Err: fmt.Errorf("is not what kernel.wasm was made from: %w", err)}
	}
	return nil
}

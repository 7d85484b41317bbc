package jobfile

import (
	"slices"
	"sync"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// lastKernel remembers one admission. A kernel in Go takes nearly half a second, and a
// program that makes many jobs, as a flood study does, gives them all the same.
var lastKernel struct {
	sync.Mutex
	submitted contract.Hash
	admitted  func() ([]byte, error)
}

func (j *Job) admit() error {
	submitted, hash := j.Submitted, contract.HashOf(j.Submitted)
	lastKernel.Lock()
	if lastKernel.submitted != hash {
		lastKernel.submitted, lastKernel.admitted = hash, sync.OnceValues(func() ([]byte, error) { return sandbox.AdmitNew(submitted) })
	}
	admitted := lastKernel.admitted
	lastKernel.Unlock()

	module, err := admitted()
	j.Admitted, j.Contract.Kernel = slices.Clone(module), contract.HashOf(module)
	return err
}

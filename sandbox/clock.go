package sandbox

import (
	"bytes"
	"slices"

	"github.com/tidepool-compute/tidepool/sandbox/internal/wasm"
)

// AsksTheTime reports whether a kernel's own code reads the clock, and so may seed its random numbers from it.
// Go's runtime reads the clock in every program, so the imports of a kernel in Go show nothing.
func AsksTheTime(module []byte) bool {
	if isGo := bytes.Contains(module, []byte("runtime.goexit")); isGo {
		return false
	}
	m, err := wasm.Decode(module)
	return err == nil && slices.ContainsFunc(m.Imports, func(i wasm.Import) bool { return i.Name == "clock_time_get" })
}

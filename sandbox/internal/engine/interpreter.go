package engine

import (
	"math"
	"runtime/debug"
	_ "unsafe" // for linkname

	"github.com/tetratelabs/wazero"

	"github.com/tidepool-compute/tidepool/sandbox/internal/rewrite"
	"github.com/tidepool-compute/tidepool/sandbox/internal/wasm"
)

// interpreterFrames is 2,000 unless it is changed, for which wazero offers only a flag of the linker.
// A program that imports this package would not pass that flag.
//
//go:linkname interpreterFrames github.com/tetratelabs/wazero/internal/engine/interpreter.callStackCeiling
var interpreterFrames int

// A frame costs several units, so the kernel's own limit comes first.
func init() { interpreterFrames = rewrite.StackUnits }

// PrepareInterpreted turns an admitted module, which it changes, into an image for [OpenInterpreted].
func PrepareInterpreted(m *wasm.Module) ([]byte, error) {
	if err := rewrite.ForWazero(m, ""); err != nil {
		return nil, err
	}
	return m.Encode(), nil
}

// OpenInterpreted gives a kernel to wazero's interpreter, whose stack holds all that the depth limit allows.
func OpenInterpreted(image []byte) (Kernel, error) {
	// A frame takes 4 KiB of Go's stack, and twice that under the race detector. At the depth limit that is near Go's own.
	debug.SetMaxStack(math.MaxInt32)
	kernel, err := newWazeroKernel(image, wazero.NewRuntimeConfigInterpreter())
	if err != nil {
		return nil, err
	}
	kernel.interpreted = true
	return kernel, nil
}

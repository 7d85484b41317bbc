package sandbox

import (
	"fmt"

	"github.com/tidepool-compute/tidepool/sandbox/internal/engine"
	"github.com/tidepool-compute/tidepool/sandbox/internal/wasm"
)

// A Trusted program is one of our own that Go has built for WebAssembly, and not a kernel. It has no guards, and
// runs in this process until it ends, or until its host returns an error, which it then returns.
// The host must ignore the upper half of any argument that has 32 bits in Go.
type Trusted func(host func(function string, memory []byte, args []uint64) (result uint32, stop error)) error

// CompileTrusted compiles a trusted program. A wide one may have 128 GiB in place of 4, and runs quicker, but needs a build with cgo.
func CompileTrusted(module []byte, wide bool) (Trusted, error) {
	m, err := wasm.Decode(module)
	if err != nil {
		return nil, fmt.Errorf("the module %w", err)
	}
	compile := engine.CompileNarrow
	if wide {
		compile = engine.CompileWide
	}
	program, err := compile(m)
	return func(host func(string, []byte, []uint64) (uint32, error)) error { return program(host) }, err
}

//go:build !cgo

package engine

import (
	"errors"

	"github.com/tidepool-compute/tidepool/sandbox/internal/wasm"
)

// HasWasmtime reports whether this build includes wasmtime.
const HasWasmtime = false

// Wasmtime needs cgo.
func Wasmtime(*wasm.Module) (Kernel, error) {
	return nil, errors.New("this program was built without cgo, so its only engine is wazero")
}

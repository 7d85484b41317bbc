//go:build !cgo

package engine

import (
	"errors"

	"github.com/tidepool-compute/tidepool/sandbox/internal/wasm"
)

// HasWasmtime reports whether this build includes wasmtime.
const HasWasmtime = false

// WasmtimeAddresses needs cgo.
const WasmtimeAddresses = 0

var errNoWasmtime = errors.New("this program was built without cgo, so its only engine is wazero")

// CompileWasmtime needs cgo.
func CompileWasmtime(*wasm.Module) ([]byte, error) { return nil, errNoWasmtime }

// OpenWasmtime needs cgo.
func OpenWasmtime([]byte) (Kernel, error) { return nil, errNoWasmtime }

// CompileWide needs cgo.
func CompileWide(*wasm.Module) (Trusted, error) { return nil, errNoWasmtime }

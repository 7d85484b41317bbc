//go:build !cgo

package engine

import "errors"

// HasWasmtime reports whether this build includes wasmtime.
const HasWasmtime = false

// Wasmtime needs cgo.
func Wasmtime([]byte) (Kernel, error) {
	return nil, errors.New("this program was built without cgo, so its only engine is wazero")
}

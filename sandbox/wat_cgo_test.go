//go:build cgo

package sandbox

import (
	"testing"

	"github.com/bytecodealliance/wasmtime-go/v48"
)

// wat assembles the text format, without validating it.
func wat(t testing.TB, text string) []byte {
	t.Helper()
	module, err := wasmtime.Wat2Wasm(text)
	if err != nil {
		t.Fatal(err)
	}
	return module
}

//go:build !cgo

package sandbox

import (
	"os"
	"path/filepath"
	"testing"
)

// wat assembles the text format, without validating it.
func wat(t testing.TB, text string) []byte {
	t.Helper()
	need(t, "wat2wasm")
	path := filepath.Join(t.TempDir(), "module")
	if err := os.WriteFile(path+".wat", []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
	execute(t, nil, "wat2wasm", "--enable-all", "--no-check", "-o", path+".wasm", path+".wat")
	return readFile(t, path+".wasm")
}

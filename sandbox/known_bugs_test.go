//go:build knownbugs

package sandbox

import (
	"bytes"
	"os"
	"testing"
)

// The Go module holds only wasmtime's first release of a version. Until a patch is pinned, releases link that.
func TestKnownBug_engine_is_not_patched(t *testing.T) {
	pins, _ := os.ReadFile("../packaging/wasmtime.sha256")
	if bytes.Contains(readFile(t, "../go.mod"), []byte("wasmtime-go/v48 v48.0.0")) && !bytes.Contains(pins, []byte("wasmtime-v48.")) {
		t.Error("releases link wasmtime 48.0.0, with no patch")
	}
}

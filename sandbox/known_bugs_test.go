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

// C's library sends the same call for stat("") as for stat("."), and Go's cancels "missing/.." before it sends any.
func TestKnownBug_library_hides_a_missing_name(t *testing.T) {
	for path, module := range map[string][]byte{"": compileC(t, "testdata/paths.c"), "missing/../tmp": compileGo(t, "./testdata/paths")} {
		kernel := job{module: module, args: []string{"/out/a", "stat", path, ""}, scratch: 100, revised: true}
		if got := output(t, kernel.load(t, DefaultEngine), 0); string(got) != "failed\n" {
			t.Errorf("stat found %q", path)
		}
	}
}

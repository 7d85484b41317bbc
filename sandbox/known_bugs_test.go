//go:build knownbugs

package sandbox

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"
)

// The Go module holds only wasmtime's first release of a version. Until a patch is pinned, releases link that.
func TestKnownBug_engine_is_not_patched(t *testing.T) {
	pins, _ := os.ReadFile("../packaging/wasmtime.sha256")
	if bytes.Contains(readFile(t, "../go.mod"), []byte("wasmtime-go/v48 v48.0.0")) && !bytes.Contains(pins, []byte("wasmtime-v48.")) {
		t.Error("releases link wasmtime 48.0.0, with no patch")
	}
}

func TestKnownBug_many_globals_crash_engine(t *testing.T) {
	const count = 70_000
	var globals, sets strings.Builder
	for i := range count {
		globals.WriteString("(global (mut i32) (i32.const 0))")
		fmt.Fprintf(&sets, "(global.set %d (local.get 0))", i)
	}
	// The engine aborts its process, so the kernel is compiled in another.
	if os.Getenv("COMPILE_MANY_GLOBALS") == "" {
		execute(t, []string{"COMPILE_MANY_GLOBALS=1"}, os.Args[0], "-test.run=^"+t.Name()+"$")
		return
	}
	job{module: wat(t, command("(memory 1)"+globals.String()+"(func $main (param i32)"+sets.String()+")"))}.load(t, Engines()[0])
}

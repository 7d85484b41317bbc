//go:build cgo

package engine

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestDeclarationsMatchWasmtimesHeaders(t *testing.T) {
	ask := func(args ...string) string {
		text, err := exec.Command("go", args...).Output()
		if err != nil {
			t.Fatal(err)
		}
		return strings.TrimSpace(string(text))
	}
	headers := filepath.Join(ask("list", "-f", "{{.Dir}}", "github.com/bytecodealliance/wasmtime-go/v48"), "build", "include")
	compile := exec.Command(ask("env", "CC"), "-fsyntax-only", "-I", headers, "-include", "wasmtime.h", "-x", "c", "wasmtime_api.h")
	if text, err := compile.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, text)
	}
}

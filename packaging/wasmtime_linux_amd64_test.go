//go:build cgo

// Package packaging_test runs the scripts that make a release.
package packaging_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
)

// publishing makes a stand-in for wasmtime's repository. Its patch is the module's library under another number.
const publishing = `
module=$(go list -m -f '{{.Dir}}' "$(grep -o 'github.com/.*/wasmtime-go/v[0-9]*' ../go.mod)")/build
major=${module##*@v} && major=${major%%.*} && patch=$major.0.7 && name=wasmtime-v$patch
cd "$1" && git init -q --bare && git update-ref "refs/tags/v$patch" "$(git mktree </dev/null)"
mkdir -p "releases/download/v$patch" && cd "releases/download/v$patch" && mkdir -p $name/lib $name/include
sed "s/$major\.0\.0/$patch/" "$module/include/wasmtime.h" >$name/include/wasmtime.h
LC_ALL=C sed "s/$major\.0\.0/$patch/" "$module/linux-x86_64/libwasmtime.a" >$name/lib/libwasmtime.a
touch $name/lib/libwasmtime.so $name-aarch64-linux-c-api.tar.xz $name-x86_64-mingw-c-api.zip
tar --sort=name --mtime=@0 -cf $name-x86_64-linux-c-api.tar.xz $name
printf %s "$patch"`

func TestAFlawedEngineFailsTheCheckUntilItsPatchIsLinked(t *testing.T) {
	tier.Long(t)
	if _, err := exec.LookPath("jq"); err != nil || testing.Short() {
		t.Skip("this needs jq, and links the engine twice")
	}
	// The library's folder and hash become flags of cgo. Unless both stay the same, Go compiles the engine again.
	cache, err := filepath.Abs("../bin/test/cache")
	if err := errors.Join(err, os.RemoveAll(cache)); err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(cache)
	repository := t.TempDir()
	patch, err := exec.Command("bash", "-ec", publishing, "bash", repository).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, patch)
	}
	osv := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if query, _ := io.ReadAll(r.Body); bytes.Contains(query, patch) {
			fmt.Fprint(w, "{}")
		} else {
			fmt.Fprint(w, `{"vulns": [{"id": "FLAW-1", "summary": "an escape"}]}`)
		}
	}))
	defer osv.Close()
	builds, _ := exec.Command("go", "env", "GOCACHE").Output()
	want := func(command string, succeeds bool, words ...string) {
		t.Helper()
		script := exec.Command("./wasmtime", strings.Fields(command)...)
		script.Env = append(os.Environ(), "WASMTIME_REPOSITORY=file://"+repository, "OSV_API="+osv.URL, "WASMTIME_PINS="+repository+"/pins",
			"XDG_CACHE_HOME="+cache, "GOCACHE="+strings.TrimSpace(string(builds)), "CGO_LDFLAGS=")
		output, err := script.CombinedOutput()
		for _, word := range append(words, "") {
			if !bytes.Contains(output, []byte(word)) || succeeds != (err == nil) {
				t.Fatalf("%s gave %v, and not %q:\n%s", command, err, word, output)
			}
		}
	}
	want("check", false, ".0.0 is linked", "FLAW-1", "pin "+string(patch))
	want("pin 1.0.1", false, "not a patch")
	want("pin "+string(patch), true)
	want("check", true, string(patch)+" is linked")

	swapped := fmt.Sprintf("%s/releases/download/v%s/wasmtime-v%[2]s-aarch64-linux-c-api.tar.xz", repository, patch)
	if err := os.WriteFile(swapped, []byte("another library"), 0o600); err != nil {
		t.Fatal(err)
	}
	want("flags linux/arm64", false, "is not what")
}

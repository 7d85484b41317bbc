package main

import (
	"bytes"
	"encoding/hex"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/tidepool-compute/tidepool/internal/exporttest"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

func TestMain(m *testing.M) { testscript.Main(m, map[string]func(){"tidepool": main}) }

// TestScripts runs the program as a user would. Each script finds the test
// vectors in $VECTORS, their kernel in kernel.wasm, and their pool's key in $POOL_KEY.
func TestScripts(t *testing.T) {
	tier.Long(t)
	vectors, err := filepath.Abs("../../docs/vectors")
	if err != nil {
		t.Fatal(err)
	}
	testscript.Run(t, testscript.Params{
		Dir:                 "testdata/script",
		RequireExplicitExec: true,
		Setup: func(env *testscript.Env) error {
			env.Setenv("VECTORS", vectors)
			env.Setenv("POOL_KEY", exporttest.PoolKey.String())
			env.Setenv("HOME", env.WorkDir)
			env.Setenv("GORACE", "atexit_sleep_ms=0")
			kernel, err := os.ReadFile(filepath.Join(vectors, "kernel", "kernel.wasm"))
			if err != nil {
				return err
			}
			return os.WriteFile(filepath.Join(env.WorkDir, "kernel.wasm"), kernel, 0o600)
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"capture": scriptCapture, "replace": scriptReplace, "unhex": scriptUnhex, "await-lines": scriptAwaitLines,
		},
	})
}

// capture VARIABLE PATTERN sets a variable to the pattern's group in the last standard output.
func scriptCapture(ts *testscript.TestScript, _ bool, args []string) {
	match := regexp.MustCompile(args[1]).FindStringSubmatch(ts.ReadFile("stdout"))
	if match == nil {
		ts.Fatalf("no match for %s", args[1])
	}
	ts.Setenv(args[0], match[1])
}

// replace FROM TO OLD NEW copies a file with one change.
func scriptReplace(ts *testscript.TestScript, _ bool, args []string) {
	before, after, found := strings.Cut(ts.ReadFile(args[0]), args[2])
	if !found {
		ts.Fatalf("%s lacks %q", args[0], args[2])
	}
	ts.Check(os.WriteFile(ts.MkAbs(args[1]), []byte(before+args[3]+after), 0o600))
}

// unhex FILE DIGITS writes a binary file.
func scriptUnhex(ts *testscript.TestScript, _ bool, args []string) {
	data, err := hex.DecodeString(args[1])
	ts.Check(err)
	ts.Check(os.WriteFile(ts.MkAbs(args[0]), data, 0o600))
}

// await-lines PATTERN N waits until a file that matches the pattern has N lines.
func scriptAwaitLines(ts *testscript.TestScript, _ bool, args []string) {
	want, err := strconv.Atoi(args[1])
	ts.Check(err)
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		paths, _ := filepath.Glob(ts.MkAbs(args[0]))
		for _, path := range paths {
			if text, _ := os.ReadFile(path); bytes.Count(text, []byte("\n")) >= want {
				return
			}
		}
	}
	ts.Fatalf("%s never had %d lines", args[0], want)
}

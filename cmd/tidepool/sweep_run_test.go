package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/sandbox"
)

func TestASweepStopsIfAnInputGrowsWhileItRuns(t *testing.T) {
	const sweep = `kernel = %q
args = ["wide", "{width}"]
seed = 1
shards = 2
inputs.salt = "salt"
outputs.x = { type = "f64", length = 3, reduce = "sum" }
sweep.width = [3]
`
	dir := t.TempDir()
	path, input := filepath.Join(dir, "sweep.toml"), filepath.Join(dir, "salt")
	kernel, err := filepath.Abs("../../docs/vectors/kernel/kernel.wasm")
	if err = errors.Join(err, os.WriteFile(path, fmt.Appendf(nil, sweep, kernel), 0o600), os.WriteFile(input, []byte("sea"), 0o600)); err != nil {
		t.Fatal(err)
	}
	files, err := jobfile.LoadSweep(path)
	if err = errors.Join(err, os.WriteFile(input, []byte("sea salt"), 0o600)); err != nil {
		t.Fatal(err)
	}
	cmd := new(cobra.Command)
	cmd.SetContext(t.Context())
	cmd.SetErr(io.Discard)
	if _, err := runSweep(cmd, &localFlags{engine: string(sandbox.DefaultEngine)}, files, 2); err == nil || !strings.Contains(err.Error(), "changed while") {
		t.Errorf("got %v", err)
	}
}

package replayer_test

import (
	"archive/zip"
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/exporttest"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/sandbox"
)

func TestBothReplayersRefuseASwappedKernelThatGivesTheSameOutputs(t *testing.T) {
	needNode(t)
	sound, err := os.ReadFile("../docs/vectors/match/one-shard.zip")
	if err != nil {
		t.Fatal(err)
	}
	export, err := exporttest.Read(sound, nil)
	if err != nil {
		t.Fatal(err)
	}
	parts, seal := exporttest.Unpack(t, sound), export.Seal
	other := bytes.Replace(parts.Get("kernel-submitted.wasm"), []byte("levee"), []byte("dykes"), 1) // in a line of its log
	seal.Submitted = contract.HashOf(other)
	path := filepath.Join(t.TempDir(), "swapped.zip")
	if err := os.WriteFile(path, parts.With("kernel-submitted.wasm", other).Resealed(seal).Pack(t, zip.Store), 0o600); err != nil {
		t.Fatal(err)
	}
	tidepool := pooltest.Run(t, "", "replay", path)
	output, err := exec.CommandContext(t.Context(), "node", "replay.js", path).CombinedOutput()
	if err == nil || !strings.Contains(tidepool.Stderr, "kernel-submitted.wasm") || !bytes.Contains(output, []byte(`"kernel-submitted.wasm" is refused`)) {
		t.Errorf("Tidepool says %s\nNode says %s", tidepool.Stderr, output)
	}
}

func TestTheCommittedAdmissionGivesTodaysBytesForALargeKernel(t *testing.T) {
	tier.Long(t)
	needNode(t)
	const path = "../models/flood/kernel.wasm"
	submitted, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	want, err := sandbox.Admit(submitted)
	if err != nil {
		t.Fatal(err)
	}
	const script = `import { admit } from "./admission.js"; process.stdout.write(admit((await import("node:fs")).readFileSync("` + path + `")))`
	if got, err := exec.CommandContext(t.Context(), "node", "--input-type=module", "-e", script).Output(); err != nil || !bytes.Equal(got, want) {
		t.Errorf("got %d bytes for %d: %v", len(got), len(want), err)
	}
}

//go:build knownbugs

package replayer_test

import (
	"archive/zip"
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/exporttest"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
)

// Tidepool admits the submitted kernel again, and Node only runs it. So they differ on another kernel with the same outputs.
func TestKnownBug_replayers_differ_on_kernel(t *testing.T) {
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
	if (tidepool.Code == 0) != (err == nil) {
		t.Errorf("Tidepool says %s\nNode says %s", tidepool.Stderr, output)
	}
}

// Package replayer_test runs the tests of the replayer for Node.
package replayer_test

import (
	"archive/zip"
	"bytes"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/internal/exporttest"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

func TestMain(m *testing.M) { pooltest.Main(m) }

// needTidepool are the tests that make their exports with the program. All others run without it.
var needTidepool = []string{"test/fresh.test.js", "test/edges.test.js", "test/submitted.test.js"}

func TestVectors(t *testing.T) {
	tier.Long(t)
	files, err := fs.Glob(os.DirFS("."), "test/*.test.js")
	if err != nil {
		t.Fatal(err)
	}
	nodeTest(t, "", slices.DeleteFunc(files, func(file string) bool { return slices.Contains(needTidepool, file) })...)
}

func TestAgreesWithTidepool(t *testing.T) {
	tier.Long(t)
	if testing.Short() {
		t.Skip("builds and runs many kernels")
	}
	dependOn(t, "../compute")
	nodeTest(t, pooltest.Program(t, "tidepool"), needTidepool...)
}

func TestAnArchiveHasOnlyOneReading(t *testing.T) {
	tier.Long(t)
	needNode(t)
	sound, err := os.ReadFile("../docs/vectors/match/one-shard.zip")
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "export.zip")
	for trick, archive := range exporttest.Unpack(t, sound).Ambiguous() {
		if err := os.WriteFile(path, archive, 0o600); err != nil {
			t.Fatal(err)
		}
		output, err := exec.CommandContext(t.Context(), "node", "replay.js", path).CombinedOutput()
		if refused := bytes.Contains(output, []byte("is refused")); refused != (trick != "") || refused != (err != nil) {
			t.Errorf("with %q: %v: %s", trick, err, output)
		}
	}
}

// What a common tool packs again must pass both readers' checks of its headers.
func TestBothReadersTakeWhatZipPacks(t *testing.T) {
	tier.Long(t)
	needNode(t)
	if _, err := exec.LookPath("zip"); err != nil {
		t.Skip("zip is not installed")
	}
	sound, err := zip.OpenReader("../docs/vectors/match/folders.zip")
	if err != nil {
		t.Fatal(err)
	}
	defer sound.Close()
	parts := t.TempDir()
	if err := os.CopyFS(parts, sound); err != nil {
		t.Fatal(err)
	}
	for _, option := range []string{"-0", "-9", "--force-zip64", "--force-descriptors", "--split-size=100m"} {
		path := filepath.Join(t.TempDir(), "export.zip")
		pack := exec.CommandContext(t.Context(), "zip", "-r", option, path, ".")
		pack.Dir = parts
		for _, command := range []*exec.Cmd{pack, exec.CommandContext(t.Context(), "node", "replay.js", path)} {
			if output, err := command.CombinedOutput(); err != nil {
				t.Fatalf("with %s: %v: %s", option, err, output)
			}
		}
		export, err := bundle.Open(path, nil)
		if err != nil {
			t.Fatalf("with %s: %v", option, err)
		}
		export.Close()
	}
}

func needNode(t *testing.T) {
	t.Helper()
	if _, err := exec.LookPath("node"); err != nil {
		t.Skip("node is not installed")
	}
	dependOn(t, ".")
}

func nodeTest(t *testing.T, program string, files ...string) {
	t.Helper()
	needNode(t)
	dependOn(t, "../docs/vectors")
	node := exec.CommandContext(t.Context(), "node", append([]string{"--test", "--test-reporter=spec"}, files...)...)
	node.Env = append(os.Environ(), "TIDEPOOL_PROGRAM="+program)
	output, err := node.CombinedOutput()
	t.Logf("%s", output)
	if err != nil {
		t.Fatal(err)
	}
}

// dependOn lists a folder, since go test's cache notices only the files that this process looks at.
func dependOn(t *testing.T, folder string) {
	t.Helper()
	if err := filepath.WalkDir(folder, func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
		t.Fatal(err)
	}
}

// Package replayer_test runs the tests of the replayer for Node, which shares no code with Tidepool.
package replayer_test

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
)

func TestMain(m *testing.M) { pooltest.Main(m) }

func TestVectors(t *testing.T) {
	nodeTest(t, "", "test/vectors.test.js", "test/damage.test.js")
}

func TestAgreesWithTidepool(t *testing.T) {
	if testing.Short() {
		t.Skip("builds and runs many kernels")
	}
	dependOn(t, "../compute")
	nodeTest(t, pooltest.Program(t, "tidepool"), "test/fresh.test.js", "test/edges.test.js", "test/submitted.test.js")
}

func nodeTest(t *testing.T, program string, files ...string) {
	t.Helper()
	if _, err := exec.LookPath("node"); err != nil {
		t.Skip("node is not installed")
	}
	dependOn(t, ".")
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

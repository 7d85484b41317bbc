package pooltest

import (
	"hash/crc32"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/gofrs/flock"

	"github.com/tidepool-compute/tidepool/internal/lab/mutant"
)

// programsVariable names a folder that has both programs already.
const programsVariable = "TIDEPOOL_TEST_PROGRAMS"

// A Release is a commit that users run, with its version of the rules.
type Release struct {
	Name, Commit string
	Rules        int
}

var (
	// RecentReleases are those whose pools can be upgraded node by node.
	RecentReleases = []Release{{"0.7.0", "d2868550", 6}}
	// EarlierReleases are those whose pools must stop for their upgrade.
	EarlierReleases = []Release{{"0.3.0", "9ee8d5f", 2}, {"0.4.0", "9783640", 3}, {"0.5.0", "1e91748", 4}, {"0.6.0", "49182aee", 5}}
)

// packageDir is inside the module, wherever a test has moved since.
var packageDir, _ = os.Getwd()

var copies = sync.OnceValues(func() (string, error) { return os.MkdirTemp("", "tidepool-programs-") })

// Main runs the tests, and then removes their copies of the programs.
func Main(m *testing.M) {
	m.Run()
	if dir, err := copies(); err == nil {
		os.RemoveAll(dir)
	}
}

// Program returns the path of "tidepool" or "tidelab", which is built on first use.
func Program(t testing.TB, name string) string {
	t.Helper()
	if dir := os.Getenv(programsVariable); dir != "" {
		return filepath.Join(dir, name)
	}
	return kept(t, name, func(root, program string) { build(t, root, program, "./cmd/"+name) })
}

// Released returns a release's tidepool, built from the repository's history.
// It skips the test in a copy that lacks the history.
func Released(t testing.TB, release Release) string {
	t.Helper()
	return kept(t, "tidepool-"+release.Commit, func(root, program string) {
		if _, err := os.Stat(program); err == nil {
			return
		}
		source := t.TempDir()
		archive := filepath.Join(source, "release.tar")
		if err := exec.CommandContext(t.Context(), "git", "-C", root, "archive", "-o", archive, release.Commit).Run(); err != nil {
			t.Skipf("git cannot give commit %s: %v", release.Commit, err)
		}
		execute(t, source, "tar", "-xf", archive)
		build(t, source, program, "./cmd/tidepool")
	})
}

// Planted returns a tidepool with one bug awake. A package always passes the same bugs, whose files are relative to the module.
func Planted(t testing.TB, bugs mutant.Bugs, awake string) string {
	t.Helper()
	all := kept(t, "tidepool-for-"+filepath.Base(packageDir), func(root, program string) {
		build(t, root, program, "-overlay", bugs.Overlay(t, root), "./cmd/tidepool")
	})
	named := filepath.Join(t.TempDir(), awake)
	check(t, os.Symlink(all, named))
	return named
}

// kept returns a copy of a program in the module's bin/test, which it first has updated.
//
// Linking takes seconds, and there the go command finds a program up to date for every package but the first.
// But it touches the file to say so, and an agent whose file has changed starts no more children. So each package runs a copy.
func kept(t testing.TB, name string, update func(root, program string)) string {
	t.Helper()
	dir, err := copies()
	check(t, err)
	root := moduleRoot(t)
	shared, own := filepath.Join(root, "bin", "test", name), filepath.Join(dir, name)
	check(t, os.MkdirAll(filepath.Dir(shared), 0o755))
	lock := flock.New(shared + ".lock")
	check(t, lock.Lock())
	defer lock.Close()
	if _, err := os.Stat(own); err != nil {
		update(root, shared)
		// If this process wrote it, a child that another test was starting could still hold it open, and it would not run.
		execute(t, root, "cp", shared, own)
		// Compiled kernels are kept for a program of one size and date. With a date from its bytes, all copies share them.
		program, err := os.ReadFile(own)
		check(t, err)
		check(t, os.Chtimes(own, time.Time{}, time.Unix(int64(crc32.ChecksumIEEE(program)>>2), 0)))
	}
	return own
}

func build(t testing.TB, source, program string, args ...string) {
	t.Helper()
	execute(t, source, "go", append([]string{"build", "-buildvcs=false", "-ldflags=-s -w", "-o", program}, args...)...)
}

// moduleRoot is the nearest folder above the package's that has a go.mod.
func moduleRoot(t testing.TB) string {
	for dir := packageDir; dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if _, err := os.Stat(filepath.Join(dir, "go.mod")); err == nil {
			return dir
		}
	}
	t.Fatalf("%s is in no module", packageDir)
	return ""
}

func execute(t testing.TB, dir, program string, args ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), program, args...)
	command.Dir = dir
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%s %q: %v\n%s", program, args, err, output)
	}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

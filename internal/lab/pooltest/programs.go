package pooltest

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/gofrs/flock"
)

// programsVariable names a folder that has both programs already.
const programsVariable = "TIDEPOOL_TEST_PROGRAMS"

var (
	// packageDir is inside the module, wherever a test has moved since.
	packageDir, _ = os.Getwd()

	copying sync.Mutex
	copyDir string
)

// Main runs the tests, and then removes their copies of the programs.
func Main(m *testing.M) {
	m.Run()
	if copyDir != "" {
		os.RemoveAll(copyDir)
	}
}

// Program returns the path of "tidepool" or "tidelab", which is built on first use.
//
// Linking takes seconds, so all packages build into the module's bin/test, where the go command finds the program up to date.
// But it touches the file to say so, and an agent whose file has changed starts no more children. So each package runs a copy.
func Program(t testing.TB, name string) string {
	t.Helper()
	if dir := os.Getenv(programsVariable); dir != "" {
		return filepath.Join(dir, name)
	}
	copying.Lock()
	defer copying.Unlock()
	if copyDir == "" {
		var err error
		copyDir, err = os.MkdirTemp("", "tidepool-programs-")
		check(t, err)
	}
	program := filepath.Join(copyDir, name)
	if _, err := os.Stat(program); err == nil {
		return program
	}
	root := moduleRoot(t)
	shared := filepath.Join(root, "bin", "test", name)
	check(t, os.MkdirAll(filepath.Dir(shared), 0o755))
	lock := flock.New(shared + ".lock")
	check(t, lock.Lock())
	defer lock.Close()
	execute(t, root, "go", "build", "-buildvcs=false", "-ldflags=-s -w", "-o", shared, "./cmd/"+name)
	// If this process wrote it, a child that another test was starting could still hold it open, and it would not run.
	execute(t, root, "cp", shared, program)
	return program
}

func moduleRoot(t testing.TB) string {
	return strings.TrimSpace(execute(t, packageDir, "go", "list", "-m", "-f", "{{.Dir}}"))
}

func execute(t testing.TB, dir, program string, args ...string) (output string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), program, args...)
	command.Dir, command.Stderr = dir, t.Output()
	text, err := command.Output()
	if err != nil {
		t.Fatalf("%s %q: %v", program, args, err)
	}
	return string(text)
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

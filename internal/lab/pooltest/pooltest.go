// Package pooltest gives tests the real programs, and real pools of them.
//
// A package that uses it calls [Main] from its TestMain.
package pooltest

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/launch"
)

// logTailBytes of each node's log are shown when a test fails.
const logTailBytes = 3000

// Start starts a pool that stops when the test ends. Dir and Program may be
// left empty. If the test fails, the ends of the nodes' logs are shown.
func Start(t testing.TB, options launch.Options) *launch.Pool {
	t.Helper()
	if options.Dir == "" {
		options.Dir = t.TempDir()
	}
	if options.Program == "" {
		options.Program = Program(t, "tidepool")
	}
	t.Cleanup(func() { ShowLogsIfFailed(t, options.Dir) })
	pool, err := launch.Start(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(pool.Stop)
	return pool
}

// ShowLogsIfFailed shows the ends of the logs of the pool in dir.
func ShowLogsIfFailed(t testing.TB, dir string) {
	if !t.Failed() {
		return
	}
	paths, _ := filepath.Glob(filepath.Join(dir, launch.LogDir, "*.log"))
	for _, path := range paths {
		text, _ := os.ReadFile(path)
		t.Logf("%s:\n%s", filepath.Base(path), text[max(len(text)-logTailBytes, 0):])
	}
}

// Client returns a client with a configuration such as a pool's Analyst.
func Client(t testing.TB, config client.Config) *client.Client {
	t.Helper()
	c, err := client.New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

// Restart starts a node that has ended, from its argv, until the test ends.
func Restart(t testing.TB, n launch.Node) *os.Process {
	t.Helper()
	log, err := os.OpenFile(n.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	command := exec.CommandContext(t.Context(), n.Argv[0], n.Argv[1:]...)
	command.Stdout, command.Stderr = log, log
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	var ended sync.WaitGroup
	ended.Go(func() { _ = command.Wait() })
	t.Cleanup(ended.Wait)
	return command.Process
}

// A Result is how a command ended.
type Result struct {
	Stdout, Stderr string
	Code           int
}

// Run runs tidepool as a user would, with the client configuration at configPath, if not empty.
func Run(t testing.TB, configPath string, args ...string) Result {
	t.Helper()
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(t.Context(), Program(t, "tidepool"), args...)
	command.Env = append(os.Environ(), client.ConfigVariable+"="+configPath)
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); err != nil && !errors.As(err, new(*exec.ExitError)) {
		t.Fatal(err)
	}
	return Result{stdout.String(), stderr.String(), command.ProcessState.ExitCode()}
}

package volunteer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/agent"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/terms"
	"github.com/tidepool-compute/tidepool/sandbox"
)

func TestARunningAgentPutsBackWhatIsTakenFromItsFolder(t *testing.T) {
	t.Parallel()
	_, identity := newGatewayIdentity()
	home := runMember(t, fakeGateway(t, identity, welcome))
	awaitStatus(t, home, Waiting, "")
	key := must(home.membership()).KeySeed
	lost := []string{spoolDir, cacheDir, statusFile}
	if runtime.GOOS != "windows" { // which lets nobody delete it
		lost = append(lost, lockFile)
	}
	for _, name := range lost {
		pooltest.Eventually(t, name+" was deleted", func() bool { return os.RemoveAll(home.path(name)) == nil })
	}
	_ = os.WriteFile(home.path(cacheDir), []byte("a file in its place"), 0o600)
	if err := home.save(membershipFile, []byte("\x00\x00")); err != nil {
		t.Fatal(err)
	}
	awaitStatus(t, home, Waiting, "")
	pooltest.Eventually(t, "the key and the folders were back", func() bool {
		m, err := home.membership()
		_, noSpool := os.ReadDir(home.path(spoolDir))
		_, noCache := os.ReadDir(home.path(cacheDir))
		return errors.Join(err, noSpool, noCache) == nil && bytes.Equal(m.KeySeed, key)
	})
}

func TestAFolderThatCannotBeMendedIsNamed(t *testing.T) {
	t.Parallel()
	_, identity := newGatewayIdentity()
	const obstacle = spoolDir + "/.probe/held" // permissions would not stop root
	home := runMember(t, fakeGateway(t, identity, welcome), func(h Home) { _ = os.MkdirAll(h.path(obstacle), 0o700) })
	if status := awaitStatus(t, home, Resting, "cannot use its folder"); status.Slots != 0 {
		t.Errorf("it still offers %d slots", status.Slots)
	}
	if err := os.Remove(home.path(obstacle)); err != nil {
		t.Fatal(err)
	}
	awaitStatus(t, home, Waiting, "")
}

type failingRunner struct{ err error }

func (f *failingRunner) Run(context.Context, agent.Shard) (sandbox.Result, error) {
	return sandbox.Result{}, f.err
}

func TestOnlyTheMachinesOwnFaultsAreItsTrouble(t *testing.T) {
	inner := new(failingRunner)
	watched := watchedRunner{Runner: inner}
	for _, step := range []struct {
		err     error
		trouble bool
	}{{sandbox.ErrHost, true}, {nil, false}, {sandbox.ErrHost, true}, {sandbox.ErrTimeout, false}, {new(sandbox.Failure), false}} {
		inner.err = step.err
		if _, _ = watched.Run(t.Context(), agent.Shard{}); (watched.trouble() != "") != step.trouble {
			t.Errorf("after %v the trouble is %q", step.err, watched.trouble())
		}
	}
}

func TestTheLogIsBoundedAndLeavesWithTheAgent(t *testing.T) {
	home := Home(t.TempDir())
	for line := range 50 {
		fmt.Fprintln(home.Log(), strings.Repeat("x", maxLogBytes/10), line)
	}
	log, old := must(os.ReadFile(home.path(logFile))), must(os.ReadFile(home.path(oldLogFile)))
	if !bytes.HasSuffix(log, []byte(" 49\n")) || len(log) > maxLogBytes || len(old) > maxLogBytes {
		t.Errorf("the logs have %d and %d bytes", len(log), len(old))
	}
	if err := home.removeFiles(); err != nil {
		t.Fatal(err)
	}
	if left, err := os.ReadDir(string(home)); err == nil {
		t.Errorf("%v are left", left)
	}
}

func TestCommandsSucceedWhileTheirFilesAreRead(t *testing.T) {
	t.Parallel()
	_, identity := newGatewayIdentity()
	home := runMember(t, fakeGateway(t, identity, welcome))
	for _, name := range []string{settingsFile, statusFile} {
		awaitStatus(t, home, Waiting, "")
		reader := must(os.Open(home.path(name)))
		holds := map[string]time.Duration{settingsFile: reviewEvery / 4, statusFile: 4 * reviewEvery} // past a rename's patience
		time.AfterFunc(holds[name], func() { reader.Close() })
		must(home.ChangeSettings(func(s *Settings) error { s.Paused = true; return nil }))
		awaitStatus(t, home, Resting, "paused")
		must(home.ChangeSettings(func(s *Settings) error { s.Paused = false; return nil }))
	}
}

func TestNoMoreMemoryIsOfferedThanTheMachineAllows(t *testing.T) {
	g := governor{machine: reading{cores: 1, memoryBytes: 512 << 20}}
	if offer := g.decide(Settings{Terms: terms.Terms{Memory: terms.Size{Bytes: 4 << 30}}}, time.Now()).capacity.MemoryBytes; offer != 512<<20 {
		t.Errorf("it offers %d bytes", offer)
	}
}

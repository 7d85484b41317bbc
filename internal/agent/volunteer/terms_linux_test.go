package volunteer

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

func TestAnAgentWaitsForItsUserAndItsPauseAndThenDownloadsAtItsRate(t *testing.T) {
	tier.Long(t)
	v, home, tools := newVillage(t, 2), Home(t.TempDir()), t.TempDir()
	must(0, home.saveSettings(Settings{})) // at the lowest priority it would wait for all other tests to end
	hint := filepath.Join(tools, "hint")
	v.start(home, []string{"PATH=" + tools, "HINT=" + hint}, "join", v.invite("ann").Word, "--foreground", "--idle-minutes=5", "--rate=1MiB/s")
	awaitStatus(t, home, Resting, "cannot tell whether this machine is in use")
	must(0, os.WriteFile(hint, []byte("IdleHint=no\n"), 0o600))
	must(0, os.Symlink(must(filepath.Abs("testdata/loginctl")), filepath.Join(tools, "loginctl")))
	awaitStatus(t, home, Resting, "somebody has used")

	v.do(home, "agent", "set", "--idle-minutes=0")
	awaitStatus(t, home, Waiting, "")
	input := make([]byte, 4<<20)
	rand.Read(input)
	paused := time.Now()
	v.do(home, "agent", "pause", "--for=5s")
	time.Sleep(2 * reviewEvery) // so that it takes no work first
	_, wantSealed := v.submit(kernels.Job{Shards: 4, Input: input})
	wantSealed()
	// The pause ends on a whole second.
	if took := time.Since(paused); took < 7500*time.Millisecond {
		t.Errorf("a pause of over 4 s, and then 4 MiB at 1 MiB/s, took %v", took)
	}
}

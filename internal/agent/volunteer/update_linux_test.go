package volunteer

import (
	"crypto/rand"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/note"

	"github.com/tidepool-compute/tidepool/internal/agent/update"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

var fleetSize = flag.Int("agents", 3, "how many agents are updated")

// A publisher has a release key, and a server.
type publisher struct {
	*testing.T
	secret, public, served, url string
}

func newPublisher(t *testing.T) publisher {
	p := publisher{T: t, served: t.TempDir()}
	p.secret, p.public, _ = note.GenerateKey(rand.Reader, "test")
	server := httptest.NewServer(http.FileServer(http.Dir(p.served)))
	t.Cleanup(server.Close)
	p.url = server.URL
	return p
}

// build returns a program for each version, which looks for updates about every second.
func (p publisher) build(env []string, versions ...string) []string {
	const agent = "github.com/tidepool-compute/tidepool/internal/agent"
	programs := make([]string, len(versions))
	var builds sync.WaitGroup
	for i, version := range versions {
		programs[i] = filepath.Join(p.TempDir(), "tidepool.exe")
		flags := fmt.Sprintf("-ldflags=-s -w -X %[1]s.version=%s -X %[1]s/update.source=%[3]s -X %[1]s/update.keys=%[4]s -X %[1]s/update.interval=1s", agent, version, p.url, p.public)
		build := exec.Command("go", "build", "-buildvcs=false", flags, "-o", programs[i], "../../../cmd/tidepool-agent")
		build.Env, build.Stderr = append(os.Environ(), env...), p.Output()
		builds.Go(func() {
			if err := build.Run(); err != nil {
				p.Error(err)
			}
		})
	}
	builds.Wait()
	return programs
}

func (p publisher) publish(version, key string, programs map[string][]byte) {
	if err := update.Publish(p.served, version, 100, programs, key); err != nil {
		p.Fatal(err)
	}
}

func forLinux(program []byte) map[string][]byte { return map[string][]byte{update.Platform: program} }

// awaitAll returns once each home's status has been as wanted.
func awaitAll(t *testing.T, homes []Home, what string, holds func(Status) bool) {
	t.Helper()
	began := time.Now()
	for _, home := range homes {
		pooltest.Eventually(t, what, func() bool { status, _ := home.Status(); return holds(status) })
	}
	t.Logf("after %.1f s, %s", time.Since(began).Seconds(), what)
}

func runs(version string) func(Status) bool {
	return func(s Status) bool { return s.Program == version && (s.State == Waiting || s.State == Working) }
}

func hears(news string) func(Status) bool {
	return func(s Status) bool { return strings.Contains(s.Update, news) && runs("v1.0.0")(s) }
}

func (v village) startProgram(home Home, command ...string) *exec.Cmd {
	agent := exec.Command(command[0], append(command[1:], "--dir", string(home))...)
	if *fleetSize < 10 {
		agent.Stderr, agent.WaitDelay = v.Output(), time.Second
	}
	if err := agent.Start(); err != nil {
		v.Fatal(err)
	}
	v.Cleanup(func() { kill(agent); home.awaitRunning(false, patience) })
	return agent
}

// keepBusy seals one job after another, each with the hash of a local run, until the function that it returns is called.
func (v village) keepBusy(shards uint64) (finish func()) {
	stop, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for jobs := 1; ; jobs++ {
			_, wantSealed := v.submit(kernels.Job{Seed: fmt.Sprint(jobs), Shards: shards, Input: make([]byte, 4<<20), Assurance: "strict"})
			wantSealed()
			select {
			case <-stop:
				v.Logf("%d jobs of %d shards were sealed", jobs, shards)
				return
			default:
			}
		}
	}()
	finish = sync.OnceFunc(func() { close(stop); <-stopped })
	v.Cleanup(finish)
	return finish
}

func TestAFleetTakesOnlyASoundUpdateAndWorksThroughout(t *testing.T) {
	tier.Long(t)
	if testing.Short() {
		t.Skip("it builds two programs, which the race detector would not watch")
	}
	v, p := newVillage(t, 0), newPublisher(t)
	programs := p.build(nil, "v1.0.0", "v1.1.0")
	homes := make([]Home, *fleetSize+1)
	for i := range homes {
		homes[i] = Home(t.TempDir())
		v.startProgram(homes[i], programs[0], "agent", "--slots", "1", "--invitation", v.invite(fmt.Sprint("owner", i)).Word)
	}
	awaitAll(t, homes, "all had joined", runs("v1.0.0"))
	unwilling, homes := homes[0], homes[1:]
	v.do(unwilling, "agent", "set", "--no-updates")
	finish := v.keepBusy(uint64(20 * len(homes)))

	forgers, _, _ := note.GenerateKey(rand.Reader, "test")
	// It passes its self-test, and then dies as it starts.
	const liar = "#!/bin/sh\n[ $2 = self-test ] && echo 'Tidepool %s computes'"
	p.publish("v1.0.1", forgers, forLinux(fmt.Appendf(nil, liar, "v1.0.1")))
	awaitAll(t, homes, "a forged release was refused", hears("not signed"))
	p.publish("v0.9.0", p.secret, forLinux(fmt.Appendf(nil, liar, "v0.9.0")))
	awaitAll(t, homes, "an older one was passed over", func(s Status) bool { return s.Update == "" && runs("v1.0.0")(s) })
	p.publish("v1.0.2", p.secret, forLinux([]byte("#!/bin/sh\nexit 1")))
	awaitAll(t, homes, "a broken one failed its self-test", hears("v1.0.2 is set aside for a day: it failed its self-test"))
	p.publish("v1.0.3", p.secret, forLinux(fmt.Appendf(nil, liar, "v1.0.3")))
	awaitAll(t, homes, "one that crashes was rolled back", hears("v1.0.3 is set aside for a day: exit status 1"))
	p.publish("v1.0.4", p.secret, forLinux(fmt.Appendf(nil, liar+"; exit 0", "v1.0.4")))
	awaitAll(t, homes, "so was one that quits", hears("v1.0.4 is set aside for a day: it quit"))

	p.publish("v1.1.0", p.secret, forLinux(must(os.ReadFile(programs[1]))))
	awaitAll(t, homes, "all ran the new version", runs("v1.1.0"))
	p.publish("v1.1.1", p.secret, forLinux(fmt.Appendf(nil, liar, "v1.1.1")))
	awaitAll(t, homes, "all went back to it", func(s Status) bool { return strings.Contains(s.Update, "v1.1.1 is set aside") && runs("v1.1.0")(s) })
	finish()

	if _, err := os.Stat(unwilling.path(updatesDir)); err == nil || must(unwilling.Status()).Program != "v1.0.0" {
		t.Error("a volunteer who had turned updates off was sent one")
	}
	if slices.ContainsFunc(homes, func(h Home) bool { _, err := os.Stat(h.path(updatesDir + "/v0.9.0")); return err == nil }) {
		t.Error("an older release was fetched")
	}

	must(v.operator.SetOldestAgent(t.Context(), "v1.1.0"))
	awaitStatus(t, unwilling, Offline, "asks for version v1.1.0 or later")
	awaitAll(t, homes, "the others stayed", runs("v1.1.0"))
	v.do(unwilling, "agent", "set", "--no-updates=false")
	p.publish("v1.1.0", p.secret, forLinux(must(os.ReadFile(programs[1]))))
	awaitAll(t, []Home{unwilling}, "the one that was turned away came back by itself", runs("v1.1.0"))
	v.do(homes[0], "leave")
}

func TestASelfTestWaitsForAProgramThatIsStillOpenForWriting(t *testing.T) {
	t.Parallel()
	program := must(os.OpenFile(filepath.Join(t.TempDir(), "tidepool"), os.O_WRONLY|os.O_CREATE, 0o700))
	must(program.WriteString("#!/bin/sh\necho 'Tidepool v1.0.0 computes'"))
	time.AfterFunc(200*time.Millisecond, func() { program.Close() })
	if err := selfTest(t.Context(), program.Name(), "v1.0.0"); err != nil {
		t.Error(err)
	}
}

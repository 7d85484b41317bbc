package volunteer

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shirou/gopsutil/v4/process"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/terms"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/jobfile"
)

func TestMain(m *testing.M) { pooltest.Main(m) }

// village is a real pool that is short of agents, so no job seals without the test's own.
type village struct {
	*testing.T
	pool              *launch.Pool
	analyst, operator *client.Client
}

func newVillage(t *testing.T, agents int) village {
	t.Parallel()
	pool := pooltest.Start(t, launch.Options{Coordinators: 1, Agents: agents})
	return village{t, pool, pooltest.Client(t, pool.Analyst), pooltest.Client(t, pool.Operator)}
}

func (v village) invite(owner string) client.Invitation {
	return must(v.operator.Invite(v.Context(), client.NewInvitation{Owner: owner}))
}

// start runs tidepool on a home, in the background.
func (v village) start(home Home, env []string, args ...string) *exec.Cmd {
	command := exec.Command(pooltest.Program(v, "tidepool"), append(args, "--dir", string(home))...)
	command.Env, command.Stderr = env, v.Output()
	if err := command.Start(); err != nil {
		v.Fatal(err)
	}
	v.Cleanup(func() { kill(command) })
	return command
}

func kill(command *exec.Cmd) {
	_ = command.Process.Kill()
	_ = command.Wait()
}

func (v village) do(home Home, args ...string) string {
	v.Helper()
	result := pooltest.Run(v, "", append(args, "--dir", string(home))...)
	if result.Code != 0 {
		v.Fatalf("tidepool %v: %s", args, result.Stderr)
	}
	return result.Stdout
}

// submit returns the job's id, and a function that waits until it is sealed with the hash of a local run.
func (v village) submit(job kernels.Job) (id string, wantSealed func()) {
	path := must(job.Write(v.TempDir()))
	id = must(v.analyst.Submit(v.Context(), must(jobfile.Load(path)), client.SubmitOptions{})).ID
	return id, func() {
		v.Helper()
		ctx, cancel := context.WithTimeout(v.Context(), patience)
		defer cancel()
		sealed, err := v.analyst.Wait(ctx, id, nil)
		var local client.Job
		if err := cmp.Or(err, json.Unmarshal([]byte(pooltest.Run(v, "", "run", path, "--json").Stdout), &local)); err != nil {
			v.Fatalf("%v: the job is %+v", err, must(v.analyst.Status(v.Context(), id)))
		}
		if sealed.State != client.Sealed || sealed.ResultHash != local.ResultHash {
			v.Fatalf("the job is %+v, want the hash %v", sealed, local.ResultHash)
		}
		if caught := must(v.operator.Fleet(ctx)).Standings[client.Caught]; caught > 0 {
			v.Fatalf("%d honest workers are marked", caught)
		}
	}
}

// awaitProgress returns once more shards are accepted than now, which takes every agent of a village.
func (v village) awaitProgress(id string) {
	v.Helper()
	before := must(v.analyst.Status(v.Context(), id)).Accepted
	for began := time.Now(); must(v.analyst.Status(v.Context(), id)).Accepted == before; time.Sleep(5 * time.Millisecond) {
		if time.Since(began) > patience {
			v.Fatalf("the job is stuck: %+v", must(v.analyst.Status(v.Context(), id)))
		}
	}
}

func TestJoinWorkPauseAndLeave(t *testing.T) {
	tier.Long(t)
	v, home := newVillage(t, 2), Home(filepath.Join(t.TempDir(), "agent"))
	agent := v.start(home, nil, "join", v.invite("ann").Word, "--foreground", "--busy-percent", "0", "--mains-only=false", "--cores", "1")
	awaitStatus(t, home, Waiting, "")
	for _, thread := range must(os.ReadDir(fmt.Sprintf("/proc/%d/task", agent.Process.Pid))) {
		const nicest = 1 // the system call returns 20 minus the nice value
		if priority, err := syscall.Getpriority(syscall.PRIO_PROCESS, must(strconv.Atoi(thread.Name()))); err == nil && priority != nicest {
			t.Errorf("a thread has the nice value %d", 20-priority)
		}
	}

	v.do(home, "agent", "pause")
	awaitStatus(t, home, Resting, "paused")
	id, wantSealed := v.submit(kernels.Job{Shards: 20})
	v.do(home, "agent", "set", "--cores", "2", "--disk", "1GiB")
	time.Sleep(2 * reviewEvery)
	if job := must(v.analyst.Status(t.Context(), id)); job.Accepted > 0 {
		t.Errorf("a paused agent helped: %+v", job)
	}
	v.do(home, "agent", "resume")
	wantSealed()
	if status := awaitStatus(t, home, Waiting, ""); status.Slots != 2 || status.DiskBytes != 1<<30 || status.Owner != "ann" {
		t.Errorf("the status is %+v", status)
	}

	var last Departure
	if err := json.Unmarshal([]byte(v.do(home, "leave", "--json")), &last); err != nil || last.Shards == 0 || last.Untold != "" {
		t.Errorf("it left with %+v: %v", last, err)
	}
	if worker := must(v.operator.Worker(t.Context(), last.Worker)); worker.Why != "it has left the pool" {
		t.Errorf("the pool says %q of it", worker.Why)
	}
	if _, err := os.Stat(string(home)); agent.Wait() != nil || err == nil {
		t.Errorf("the agent ended with %v, and its folder gives %v", agent.ProcessState, err)
	}
}

func TestAGroupsInvitationTakesInAMachineThatHasJoined(t *testing.T) {
	v, home := newVillage(t, 0), Home(t.TempDir())
	join := func(group string) (Joined, error) {
		word := must(v.operator.Invite(v.Context(), client.NewInvitation{Owner: "ann", Group: group})).Word
		return home.Join(v.Context(), must(pki.ParseInvite(word)), func(s *Settings) error { s.LowPriority = false; return nil })
	}
	first, second := must(join("")), must(join("insurers"))
	if worker := must(v.operator.Worker(v.Context(), second.Worker)); second.Worker != first.Worker || worker.Group != "insurers" {
		t.Fatalf("worker %d became %+v", first.Worker, worker)
	}
	if _, err := join("lenders"); err == nil || !strings.Contains(err.Error(), `in the group "insurers"`) || must(home.membership()).Invitation != nil {
		t.Fatalf("a second group gave %v", err)
	}
}

func TestBadInvitationGetsOneLineAndLeavesNoKey(t *testing.T) {
	v := newVillage(t, 0)
	revoked := v.invite("ann")
	must(v.operator.RevokeInvitation(t.Context(), revoked.ID))
	for _, word := range []string{revoked.Word, revoked.Word[:len(revoked.Word)-3], "hello"} {
		home := Home(t.TempDir())
		result := pooltest.Run(t, "", "join", word, "--foreground", "--dir", string(home))
		if _, err := home.membership(); result.Code == 0 || strings.Count(result.Stderr, "\n") != 1 || !strings.Contains(result.Stderr, "invitation") || err == nil {
			t.Errorf("joining gave %+v, and the key gives %v", result, err)
		}
	}
}

// officeProxy is the only way to a pool from behind a wall.
type officeProxy struct {
	gateway, walled string
	mu              sync.Mutex
	tunnels         []net.Conn
}

// newOfficeProxy puts a wall in the gateway's place.
func newOfficeProxy(t *testing.T, invite *pki.Invite) *officeProxy {
	wall := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(wall.Close)
	p := &officeProxy{gateway: invite.Gateways[0], walled: notLoopback(wall.Listener)}
	invite.Gateways = []string{p.walled}
	return p
}

// notLoopback spells a local address so that HTTPS_PROXY applies to it.
func notLoopback(l net.Listener) string { return fmt.Sprint("0.0.0.0:", l.Addr().(*net.TCPAddr).Port) }

func (p *officeProxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Method != http.MethodConnect || r.Host != p.walled {
		http.Error(w, "only tunnels to the pool", http.StatusForbidden)
		return
	}
	outside, err := net.Dial("tcp", p.gateway)
	if err != nil {
		return
	}
	defer outside.Close()
	inside, _, _ := http.NewResponseController(w).Hijack()
	defer inside.Close()
	p.mu.Lock()
	p.tunnels = append(p.tunnels, inside, outside)
	p.mu.Unlock()
	_, _ = io.WriteString(inside, "HTTP/1.1 200 OK\r\n\r\n")
	go func() { _, _ = io.Copy(outside, inside); outside.Close() }()
	_, _ = io.Copy(inside, outside)
}

func (p *officeProxy) cut() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, tunnel := range p.tunnels {
		tunnel.Close()
	}
}

func TestAProxyThatSpeaksTLSIsCheckedAsABrowserWould(t *testing.T) {
	v := newVillage(t, 0)
	invite := must(pki.ParseInvite(v.invite("office").Word))
	server := httptest.NewTLSServer(newOfficeProxy(t, &invite))
	t.Cleanup(server.Close)
	roots := filepath.Join(t.TempDir(), "roots.pem")
	if err := pki.WriteCertificate(roots, server.Certificate()); err != nil {
		t.Fatal(err)
	}
	start := func(invite pki.Invite, env ...string) Home {
		home := Home(t.TempDir())
		v.start(home, append(env, "HTTPS_PROXY="+server.URL), "agent", "--invitation", invite.String())
		return home
	}
	awaitStatus(t, start(invite), Offline, "unknown authority")
	awaitStatus(t, start(invite, "SSL_CERT_FILE="+roots), Waiting, "")
	other, _ := newGatewayIdentity()
	invite.CAPin = other.Pin()
	awaitStatus(t, start(invite, "SSL_CERT_FILE="+roots), Offline, "not from this pool's authority")
}

func TestAgentBehindAProxyReturnsFromSleepDeathAndOutage(t *testing.T) {
	tier.Long(t)
	v, home := newVillage(t, 2), Home(t.TempDir())
	invite := must(pki.ParseInvite(v.invite("office").Word))
	proxy := newOfficeProxy(t, &invite)
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	start := func() *exec.Cmd {
		return v.start(home, []string{"HTTPS_PROXY=" + server.URL}, "agent", "--slots", "1", "--invitation", invite.String())
	}
	agent := start()
	worker := awaitStatus(t, home, Waiting, "").Worker

	const timeout = time.Second
	id, wantSealed := v.submit(kernels.Job{Shards: 600, Input: make([]byte, 16<<20), Timeout: timeout, Assurance: "strict"})
	v.awaitProgress(id)
	for range 5 { // together, longer than a shard may run
		_ = agent.Process.Signal(syscall.SIGSTOP)
		time.Sleep(timeout / 3)
		_ = agent.Process.Signal(syscall.SIGCONT)
	}
	v.awaitProgress(id)
	proxy.cut()
	v.awaitProgress(id)

	kill(agent)
	// The clock had been a month ahead, and is put right while the machine is off.
	_ = filepath.WalkDir(string(home), func(path string, _ fs.DirEntry, _ error) error {
		return os.Chtimes(path, time.Time{}, time.Now().AddDate(0, 1, 0))
	})
	start()
	wantSealed()
	if status := awaitStatus(t, home, Waiting, ""); status.Worker != worker {
		t.Errorf("worker %d came back as %+v", worker, status)
	}
}

func TestCloneIsNoSecondVoterAndIsToldHowToBecomeOne(t *testing.T) {
	tier.Long(t)
	v, original, clone := newVillage(t, 1), Home(t.TempDir()), Home(t.TempDir())
	v.start(original, nil, "agent", "--invitation", v.invite("ann").Word)
	awaitStatus(t, original, Waiting, "")
	if err := os.WriteFile(clone.path(membershipFile), must(os.ReadFile(original.path(membershipFile))), 0o600); err != nil {
		t.Fatal(err)
	}
	v.start(clone, nil, "agent")
	id, wantSealed := v.submit(kernels.Job{Shards: 20})
	awaitStatus(t, clone, Offline, "run tidepool leave and then tidepool join")
	time.Sleep(2 * reviewEvery)
	if job, status := must(v.analyst.Status(t.Context(), id)), must(original.Status()); job.Accepted > 0 || status.State == Offline {
		t.Fatalf("the job is %+v, and the original is %+v", job, status)
	}

	v.do(clone, "leave")
	v.start(clone, nil, "agent", "--invitation", v.invite("bob").Word)
	wantSealed()
}

func TestAVolunteerCountsOnlyItsProcessorTimeAndStopsAtItsTraffic(t *testing.T) {
	tier.Long(t)
	v, home := newVillage(t, 2), Home(t.TempDir())
	agent := v.start(home, nil, "agent", "--slots", "1", "--invitation", v.invite("ann").Word)
	awaitStatus(t, home, Waiting, "")
	id, _ := v.submit(kernels.Job{Shards: 3, Loop: []uint64{0, 1, 2}})
	if status := awaitStatus(t, home, Working, ""); status.Why != "" {
		t.Errorf("it works, because %q", status.Why)
	}
	shards := awaitSandbox(t, agent)
	pooltest.Eventually(t, "an unfinished shard's time was counted", func() bool {
		used := must((&process.Process{Pid: int32(shards)}).Times())
		return used.User > 1 && must(home.Status()).CoreSeconds >= 1
	})
	must(v.analyst.Cancel(t.Context(), id))

	v.do(home, "agent", "set", "--traffic", "2MiB")
	input := make([]byte, 3<<20)
	_, _ = rand.Read(input)
	_, wantSealed := v.submit(kernels.Job{Shards: 20, Input: input})
	if status := awaitStatus(t, home, Resting, "today's 2.0 MiB of traffic"); status.Traffic.DayBytes < 2<<20 || !strings.Contains(v.do(home, "agent", "status"), "MiB of 2.0 MiB on 20") {
		t.Errorf("the status is %+v", status)
	}
	v.do(home, "agent", "set", "--traffic", "1GiB")
	wantSealed()
}

func TestAnAgentThatIsTooOldUsesUpNoInvitation(t *testing.T) {
	tier.Long(t)
	v := newVillage(t, 0)
	invite := must(pki.ParseInvite(v.invite("ann").Word))
	must(v.operator.SetOldestAgent(t.Context(), "v99.0.0"))
	if _, err := Home(t.TempDir()).Join(t.Context(), invite, sameTerms); err == nil {
		t.Fatal("it joined")
	}
	must(v.operator.SetOldestAgent(t.Context(), ""))
	if _, err := Home(t.TempDir()).Join(t.Context(), invite, sameTerms); err != nil {
		t.Error(err)
	}
}

func TestAFullDiskHidesNoStatusAndRefusesNoPause(t *testing.T) {
	disk := t.TempDir()
	if err := syscall.Mount("none", disk, "tmpfs", 0, "size=1m"); err != nil {
		t.Skipf("it needs to mount a small disk: %v", err)
	}
	defer syscall.Unmount(disk, syscall.MNT_DETACH) //nolint:errcheck // the clean-up would fail
	home := Home(disk)
	if err := errors.Join(home.saveSettings(Settings{}), home.saveJSON(statusFile, Status{State: Waiting, Why: "for a long while"})); err != nil {
		t.Fatal(err)
	}
	_ = os.WriteFile(home.path("filler"), make([]byte, 1<<20), 0o600)
	err := errors.Join(home.saveSettings(Settings{Terms: terms.Terms{Paused: true}}), home.saveJSON(statusFile, Status{State: Resting}))
	if err != nil || !must(home.settings()).Paused || home.lastStatus().State != Resting {
		t.Errorf("the status is %+v: %v", home.lastStatus(), err)
	}
}

package volunteer

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
)

// windowsBuild returns the variables that build for Wine. .ci/wine provides for them.
func windowsBuild(t *testing.T) []string {
	overlay := os.Getenv("TIDEPOOL_TEST_OVERLAY")
	if overlay == "" {
		t.Skip("run this through .ci/wine")
	}
	return []string{"GOOS=windows", "CGO_ENABLED=1", "CC=x86_64-w64-mingw32-gcc", "GOFLAGS=-overlay=" + overlay}
}

func (v village) wine(args ...string) string {
	v.Helper()
	// A file, since Wine's own services would keep a pipe open.
	log := must(os.CreateTemp(v.TempDir(), "log"))
	defer log.Close()
	command := exec.Command("wine64", args...)
	command.Stdout, command.Stderr = log, log
	err := command.Run()
	output := string(must(os.ReadFile(log.Name())))
	if err != nil {
		v.Fatalf("%v: %v: %s", args, err, output)
	}
	return output
}

// The jobs need three owners, so none seals without both Windows agents.
func TestWineAndLinuxAgentsSealJobsThroughAKillAPauseAndAnUpdate(t *testing.T) {
	env := windowsBuild(t)
	v, p := newVillage(t, 1), newPublisher(t)
	programs := p.build(env, "v1.0.0", "v1.1.0")
	homes := []Home{Home(t.TempDir()), Home(t.TempDir())}
	// Linux sees none of Wine's locks, so the last report stands in for the status.
	await := func(what string, holds func(Status) bool, homes ...Home) {
		t.Helper()
		for _, home := range homes {
			pooltest.Eventually(t, what, func() bool { return holds(home.lastStatus()) })
		}
	}
	start := func(i int) *exec.Cmd {
		return v.startProgram(homes[i], "wine64", programs[0], "agent", "--slots", "1", "--invitation", v.invite(filepath.Base(string(homes[i]))).Word)
	}
	victim, _ := start(0), start(1)
	await("both had joined", runs("v1.0.0"), homes...)
	finish := v.keepBusy(200)
	working := func(s Status) bool { return s.State == Working }

	await("they worked", working, homes...)
	kill(victim)
	start(0)
	v.wine(programs[0], "agent", "pause", "--dir", string(homes[1]))
	await("it paused", func(s Status) bool { return s.State == Resting }, homes[1])
	v.wine(programs[0], "agent", "resume", "--dir", string(homes[1]))
	await("it worked again", working, homes[1])
	p.publish("v1.1.0", p.secret, map[string][]byte{"windows_amd64": must(os.ReadFile(programs[1]))})
	await("they worked with the new version", func(s Status) bool { return s.Program == "v1.1.0" && working(s) }, homes...)
	finish()
	for _, home := range homes {
		v.wine(programs[0], "leave", "--dir", string(home))
	}
}

// theService is held by the test that has Wine's one machine-wide agent.
var theService sync.Mutex

// Wine has a service manager, but runs every service as its one user.
func TestWineInstallsUpgradesAndRemovesTheService(t *testing.T) {
	env := windowsBuild(t)
	v := newVillage(t, 0)
	programs := newPublisher(t).build(env, "v1.0.0")
	invitation := filepath.Join(t.TempDir(), "invitation")
	if err := os.WriteFile(invitation, []byte("\ufeff"+v.invite("office").Word+"\r\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	await := func(state string) {
		t.Helper()
		pooltest.Eventually(t, "it was "+state, func() bool { return strings.Contains(v.wine(programs[0], "agent", "status"), state) })
	}
	theService.Lock()
	defer theService.Unlock()
	v.wine(programs[0], "join", "--unattended", "--invitation-file", invitation, "--busy-percent", "0", "--mains-only=false")
	await("waiting")
	service := v.wine("reg", "query", `HKLM\System\CurrentControlSet\Services\tidepool-agent`)
	if !strings.Contains(service, `NT SERVICE\tidepool-agent`) || !strings.Contains(service, `Program Files\tidepool-agent\tidepool.exe`) {
		t.Errorf("the service is %s", service)
	}
	v.wine(programs[0], "agent", "pause")
	await("paused")
	v.wine(programs[0], "agent", "install") // over the program that is running
	v.wine(programs[0], "agent", "resume")
	await("waiting")
	v.wine(programs[0], "leave")
	if left, err := os.ReadDir(filepath.Join(os.Getenv("WINEPREFIX"), "drive_c/Program Files/tidepool-agent")); len(left) > 0 {
		t.Errorf("%v are left: %v", left, err)
	}
}

func TestWineInstallsUpgradesAndRemovesTheMSI(t *testing.T) {
	env := windowsBuild(t)
	if _, err := exec.LookPath("wixl"); err != nil {
		t.Skip("this needs wixl")
	}
	v, p := newVillage(t, 0), newPublisher(t)
	programs, versions := p.build(env, "v1.0.0", "v1.1.0", "v1.2.0"), []string{"1.0.0", "1.1.0"}
	installers := make([]string, len(versions))
	for i, version := range versions {
		installers[i] = filepath.Join(t.TempDir(), "agent.msi")
		if output, err := exec.Command("../../../packaging/msi", programs[i], version, installers[i]).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
	}
	invitation := filepath.Join(t.TempDir(), "an invitation")
	must(0, os.WriteFile(invitation, []byte(v.invite("office").Word), 0o600))
	programFiles := filepath.Join(os.Getenv("WINEPREFIX"), "drive_c/Program Files")
	await := func(version string) {
		t.Helper()
		pooltest.Eventually(t, "it ran "+version+" on its terms", func() bool {
			status := Home(filepath.Join(programFiles, "tidepool-agent/home")).lastStatus()
			return runs(version)(status) && status.Slots == 3 && status.Worker == 1
		})
	}
	theService.Lock()
	defer theService.Unlock()
	v.wine("msiexec", "/qn", "/i", onDriveZ(installers[0]), "INVITATION_FILE="+onDriveZ(invitation), "TERMS=--cores 3 --busy-percent 0 --mains-only=false")
	await("v1.0.0")
	v.wine("msiexec", "/qn", "/i", onDriveZ(installers[1]))
	await("v1.1.0")
	p.publish("v1.2.0", p.secret, map[string][]byte{"windows_amd64": must(os.ReadFile(programs[2]))})
	await("v1.2.0")
	v.wine("msiexec", "/qn", "/x", onDriveZ(installers[1]), "LEAVE=1")
	if worker := must(v.operator.Worker(t.Context(), 1)); worker.Why != "it has left the pool" {
		t.Errorf("the pool says %q of it", worker.Why)
	}
	if left := must(filepath.Glob(filepath.Join(programFiles, "[Tt]idepool*", "*"))); len(left) > 0 {
		t.Errorf("%v are left", left)
	}
}

func onDriveZ(path string) string { return "Z:" + strings.ReplaceAll(path, "/", `\`) }

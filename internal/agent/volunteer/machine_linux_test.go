package volunteer

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/fstest"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

func TestTheChargerIsBelievedBeforeTheBattery(t *testing.T) {
	const mouse = " mouse/status=Discharging mouse/scope=Device"
	for machine, want := range map[string]bool{
		"AC/online=1 BAT0/status=Full" + mouse:               false,
		"AC/online=1 BAT0/status=Discharging":                false,
		"AC/online=0 USB/online=1 BAT0/status=Discharging":   false,
		"AC/online=0 BAT0/status=Discharging":                true,
		"AC/online=0 BAT0/status=Unknown":                    true,
		"AC/online=0 BAT0/status=Charging":                   false, // from a charger that has no driver
		"BAT0/status=Discharging":                            true,
		"BAT0/status=Unknown":                                false,
		"ups/type=UPS ups/online=1 ups/status=Discharging":   true,
		"USB/online=0" + mouse:                               false, // a desktop
		"AC/online=0 BAT0/present=0 BAT0/status=Discharging": false,
	} {
		supplies := fstest.MapFS{}
		for attribute := range strings.FieldsSeq(machine) {
			name, value, _ := strings.Cut(attribute, "=")
			supplies[name] = &fstest.MapFile{Data: []byte(value + "\n")}
		}
		if got, err := powerOf(supplies); got.onBattery != want || err != nil {
			t.Errorf("%s: got %v and %v", machine, got, err)
		}
	}
}

func TestTheFullerOfALaptopsBatteriesCounts(t *testing.T) {
	supplies := fstest.MapFS{"AC/online": {Data: []byte("1\n")}, "mouse/scope": {Data: []byte("Device\n")}}
	for name, percent := range map[string]string{"BAT0": "40\n", "BAT1": "5\n", "mouse": "90\n"} {
		supplies[name+"/capacity"] = &fstest.MapFile{Data: []byte(percent)}
	}
	if got, err := powerOf(supplies); got != (powerReading{hasCharge: true, percent: 40}) || err != nil {
		t.Errorf("got %+v and %v", got, err)
	}
}

func TestHoursFollowTheMachineIntoAnotherTimeZone(t *testing.T) {
	t.Setenv("TZ", "")
	os.Unsetenv("TZ")
	file, noon := filepath.Join(t.TempDir(), "localtime"), time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)
	for _, hoursAhead := range []int{1, 9} {
		// A zone file with no transitions, one type and a name of four bytes.
		rules := fmt.Appendf(nil, "TZif%s\x01\x00\x00\x00\x04\x00\x00%s\x00\x00ABC\x00", make([]byte, 35), []byte{byte(hoursAhead * 3600 >> 8), byte(hoursAhead * 3600)})
		if err := os.WriteFile(file, rules, 0o600); err != nil {
			t.Fatal(err)
		}
		if hour := inZoneOf(file, noon).Hour(); hour != 12+hoursAhead {
			t.Errorf("%d hours ahead of noon it is %d", hoursAhead, hour)
		}
	}
}

// awaitSandbox returns the process that runs an agent's shards.
func awaitSandbox(t *testing.T, agent *exec.Cmd) (pid int) {
	pooltest.Eventually(t, "a shard ran", func() bool {
		for _, list := range must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", agent.Process.Pid))) {
			children, _ := os.ReadFile(list)
			if _, err := fmt.Sscan(string(children), &pid); err == nil {
				arguments, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
				status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
				return strings.HasSuffix(string(arguments), "run\x00") && !strings.Contains(string(status), "Seccomp:\t0")
			}
		}
		return false
	})
	return pid
}

func TestShardsGiveWayToOtherSessionsButLeaveTheTerminalsAlone(t *testing.T) {
	tier.Long(t)
	session := func(pid any) string {
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%v/autogroup", pid))
		return string(text)
	}
	terminal := session("self")
	if !strings.HasSuffix(terminal, " 0\n") {
		t.Skip("this Linux does not share the processor among sessions")
	}
	v := newVillage(t, 0)
	v.submit(kernels.Job{Shards: 2, Loop: []uint64{0, 1}})
	for _, asService := range []bool{false, true} {
		home := Home(t.TempDir())
		agent := exec.Command(pooltest.Program(t, "tidepool"), "join", v.invite(fmt.Sprint(asService)).Word, "--foreground", "--dir", string(home), "--cores=1", "--busy-percent=0", "--mains-only=false")
		agent.SysProcAttr = &syscall.SysProcAttr{Setsid: asService}
		if err := agent.Start(); err != nil {
			t.Fatal(err)
		}
		defer kill(agent)
		awaitStatus(t, home, Working, "")
		shards := session(awaitSandbox(t, agent))
		if !strings.HasSuffix(shards, " 19\n") || session("self") != terminal || asService != (session(agent.Process.Pid) == shards) {
			t.Errorf("as a service: %v: shards run in %s, the agent in %s and the terminal in %s", asService, shards, session(agent.Process.Pid), session("self"))
		}
		kill(agent)
	}
}

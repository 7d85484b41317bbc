package volunteer

import (
	"errors"
	"reflect"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/shirou/gopsutil/v4/cpu"

	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/terms"
)

func settingsOf(t *testing.T, text string) Settings {
	t.Helper()
	settings, err := parseSettings([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return settings
}

func TestBadSettingsAreRefusedByName(t *testing.T) {
	for text, want := range map[string]string{
		`hours = "9-5pm"`: "9-5pm", `hours = "25-3"`: "25-3", `hours = "night"`: "night",
		`memory = "4"`: "500MiB", `memory = 4`: "500MiB", `disk = "1,5GiB"`: "1.5GiB",
		`cores = -1`: "cores", `busy_percent = 101`: "101", `core = 1`: `"core"`, `version = 2`: "newer",
		`proxy = "user:hunter2"`: "proxy",
	} {
		if _, err := parseSettings([]byte(text)); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%s gave %v, want a mention of %s", text, err, want)
		}
	}
}

func FuzzSettingsSurviveSaving(f *testing.F) {
	f.Add("\ufeffcores = 2\r\nmemory = '1.5 GiB'\r\ndisk = '500MB'\r\nrate = '1Mbit/s'\r\npaused_until = 2099-01-01T03:00:00Z\r\nhours = '9pm-7am'\r\nproxy = 'http://p:3128'")
	f.Fuzz(func(t *testing.T, text string) {
		settings, err := parseSettings([]byte(text))
		if err != nil {
			return
		}
		saved, err := toml.Marshal(settings)
		if err != nil {
			t.Fatal(err)
		}
		if again := settingsOf(t, string(saved)); again.String() != settings.String() || !reflect.DeepEqual(again.Hours, settings.Hours) {
			t.Fatalf("%v became %v", settings, again)
		}
	})
}

func TestGovernor(t *testing.T) {
	const considerate = "cores = 2\nmains_only = true\nbusy_percent = 25\n"
	blind := errors.New("permission denied")
	for _, test := range []struct {
		settings string
		machine  reading
		slots    int
		resting  string
	}{
		{settings: "", machine: reading{cores: 8, power: powerReading{onBattery: true}, othersPercent: 100, loadErr: blind}, slots: 8},
		{settings: considerate, machine: reading{cores: 8, othersPercent: 20}, slots: 2},
		{settings: considerate + "hours = '22-7'", slots: 2},
		{settings: considerate + "hours = '7-22'", resting: "outside the hours"},
		{settings: considerate + "paused = true", resting: "paused"},
		{settings: considerate, machine: reading{power: powerReading{onBattery: true}}, resting: "on battery"},
		{settings: considerate, machine: reading{othersPercent: 30}, resting: "other programs"},
		{settings: considerate, machine: reading{cores: 8, mostShards: 1}, slots: 1},
		{settings: considerate, machine: reading{disk: diskReading{100 << 30, 1 << 30}}, resting: "the disk is nearly full"},
		{settings: considerate + "hours = 'Mon 22-7'", slots: 2},
		{settings: considerate + "hours = 'Tue 22-7'", resting: "outside the hours"},
		{settings: considerate + "paused_until = 2030-01-01T03:00:01Z", resting: "paused until Tue 1 Jan 03:00"},
		{settings: considerate + "paused_until = 2030-01-01T03:00:00Z", slots: 2},
		{settings: considerate + "idle_minutes = 5", machine: reading{idle: 299 * time.Second}, resting: "somebody has used"},
		{settings: considerate + "idle_minutes = 5", machine: reading{idle: 300 * time.Second}, slots: 2},
		{settings: "", machine: reading{power: powerReading{true, true, 29}}, resting: "the battery is low"},
		// Silence from a sensor is not idleness.
		{settings: "idle_minutes = 5", machine: reading{idle: time.Hour, idleErr: blind}, resting: "cannot tell whether this machine is in use"},
		{settings: considerate, machine: reading{loadErr: blind}, resting: "cannot tell whether this machine is busy"},
		{settings: considerate, machine: reading{powerErr: blind}, resting: "cannot tell whether this machine is on battery"},
	} {
		var g governor
		g.observe(test.machine)
		d := g.decide(settingsOf(t, test.settings), time.Date(2030, 1, 1, 3, 0, 0, 0, time.UTC))
		if d.capacity.Slots != test.slots || !strings.HasPrefix(d.resting, test.resting) {
			t.Errorf("%q on %+v gave %+v", test.settings, test.machine, d)
		}
	}
}

func TestBusySpellEndsOnlyAfterACalm(t *testing.T) {
	var g governor
	for i, load := range []float64{90, 0, 0, 90, 0, 0, 0} {
		g.observe(reading{cores: 1, othersPercent: load})
		if working := g.decide(Settings{Terms: terms.Terms{BusyPercent: 25}}, time.Time{}).capacity.Slots > 0; working != (i == 6) {
			t.Errorf("after reading %d, working is %v", i, working)
		}
	}
}

func TestTheCacheLeavesRoomOnTheDisk(t *testing.T) {
	for disk, want := range map[diskReading]uint64{{}: 5 << 30, {100 << 30, 50 << 30}: 5 << 30, {100 << 30, 3 << 30}: 2 << 30, {1 << 30, 1 << 30}: 896 << 20} {
		g := governor{machine: reading{disk: disk}}
		if got := g.decide(Settings{}, time.Time{}).capacity.DiskBytes; got != want {
			t.Errorf("with %+v it offers %d bytes, want %d", disk, got, want)
		}
	}
	if disk := readDisk(t.TempDir(), 1<<60); disk.totalBytes == 0 || disk.freeBytes < 1<<60 {
		t.Errorf("this disk reads as %+v", disk)
	}
}

func TestShardsLeaveMemoryForOtherPrograms(t *testing.T) {
	var g governor
	wantOffer := func(freeMiB, wantMiB uint64) {
		t.Helper()
		g.observe(reading{cores: 1, memoryBytes: 8 << 30, memory: memoryReading{8 << 30, freeMiB << 20}})
		if d := g.decide(Settings{}, time.Time{}); d.capacity.MemoryBytes != max(wantMiB<<20, leastCapBytes) || (d.capacity.Slots == 0) != (wantMiB == 0) {
			t.Errorf("with %d MiB free it decides %+v, want %d MiB", freeMiB, d, wantMiB)
		}
	}
	wantOffer(6000, 4096)
	wantOffer(2100, 1536)
	for range roomyReadings - 1 {
		wantOffer(6000, 1536)
	}
	wantOffer(6000, 4096)
	wantOffer(300, 0)
	if memory := new(sensors).read(false).memory; memory.totalBytes == 0 || memory.freeBytes == 0 {
		t.Errorf("this machine's memory reads as %+v", memory)
	}
}

func TestAnotherAgentIsNotTheOwnersWork(t *testing.T) {
	then := cpuSeconds{all: 100, busy: 50, own: 10, yielding: 10}
	for now, want := range map[cpuSeconds]float64{
		{all: 200, busy: 150, own: 60, yielding: 110}: 0,
		{all: 200, busy: 150, own: 45, yielding: 80}:  30,
		{all: 200, busy: 150, own: 60, yielding: 10}:  50, // at the usual priority
	} {
		if got := now.othersPercent(then); got != want {
			t.Errorf("%+v gave %v%%, want %v%%", now, got, want)
		}
	}
}

func TestTrafficRestsTheAgentUntilMidnightEvenThroughARestart(t *testing.T) {
	evening, terms := time.Date(2030, 1, 1, 23, 0, 0, 0, time.UTC), settingsOf(t, "traffic = '100MiB'")
	g := governor{machine: reading{cores: 1}}
	for _, step := range []struct {
		movedMiB uint64
		after    time.Duration
		restart  bool
		works    bool
	}{{movedMiB: 99, works: true}, {movedMiB: 1, restart: true}, {movedMiB: 2, after: time.Minute}, {movedMiB: 3, after: time.Hour, works: true}} {
		if step.restart {
			g.traffic = trafficMeter{Traffic: g.traffic.Traffic}
		}
		g.traffic.update(step.movedMiB<<20+1000, evening.Add(step.after))
		if d := g.decide(terms, evening); step.works != (d.capacity.Slots > 0) || step.works == d.capacity.TrafficUsed {
			t.Errorf("after %+v it decides %+v", step, d)
		}
	}
	if want := (Traffic{Bytes: 102 << 20, DayBytes: 1 << 20, Day: "2030-01-02"}); g.traffic.Traffic != want {
		t.Errorf("it counted %+v", g.traffic)
	}
	if Considerate().trafficBytes() == 0 || (Settings{}).trafficBytes() > 0 {
		t.Error("only a volunteer has a cap by default")
	}
}

// An update that is undone leaves the last release to read them, and that refuses a key which it does not know.
func TestTheDefaultTrafficIsNotSaved(t *testing.T) {
	for traffic, saved := range map[uint64]bool{0: false, 1 << 30: true} {
		if text := string(must(toml.Marshal(Settings{Terms: terms.Terms{Traffic: terms.Size{Bytes: traffic}}}))); strings.Contains(text, "traffic") != saved {
			t.Errorf("%d bytes are saved as:\n%s", traffic, text)
		}
	}
}

func TestNewerTermsAreSavedOnlyIfSetAndReadBack(t *testing.T) {
	home, until := Home(t.TempDir()), time.Date(2030, 1, 1, 3, 0, 0, 0, time.UTC)
	must(0, errors.Join(home.save(membershipFile, nil), home.saveSettings(Considerate())))
	if saved := string(must(home.load(settingsFile))); strings.Contains(saved, "rate") || strings.Contains(saved, "idle") || strings.Contains(saved, "until") {
		t.Errorf("release 0.7.0 cannot read:\n%s", saved)
	}
	must(home.ChangeSettings(func(s *Settings) error { s.Rate.Bytes, s.IdleMinutes, s.Paused = 1<<20, 5, true; return nil }))
	must(home.Pause(until))
	if s := must(home.settings()); s.Rate.Bytes != 1<<20 || s.IdleMinutes != 5 || s.Paused || !s.PausedUntil.Equal(until) || must(home.Resume()).PausedUntil != nil {
		t.Errorf("they read back as %+v", s)
	}
}

func TestHalfOfTheCoresMeansAContainersShare(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2 * (runtime.NumCPU() + 1))) // as Go does for a container's quota
	if cores := Considerate().Cores; cores != runtime.NumCPU()+1 {
		t.Errorf("it takes %d cores", cores)
	}
}

func TestSettingsThatOthersReadInheritNoPassword(t *testing.T) {
	t.Setenv("HTTPS_PROXY", "http://ann:sesame@proxy.example:3128")
	t.Setenv("NO_PROXY", "other.example")
	invite := pki.Invite{Gateways: []string{"pool.example:7400"}}
	for shared, want := range map[bool]string{false: "http://ann:sesame@proxy.example:3128", true: "http://proxy.example:3128"} {
		terms, err := Home(t.TempDir()).termsOfJoining(t.Context(), invite, func(*Settings) error { return nil }, shared)
		if err != nil || terms.Proxy.url.String() != want {
			t.Errorf("shared %v: got %v and %v", shared, terms.Proxy.url, err)
		}
	}
}

func TestInterruptsCountOnce(t *testing.T) {
	times := cpu.TimesStat{User: 4, System: 2, Irq: 1}
	if linux, windows := busySeconds(times, "linux"), busySeconds(times, "windows"); linux != 7 || windows != 6 {
		t.Errorf("got %v on Linux, and %v on Windows", linux, windows)
	}
}

func TestAChangeOfTermsUndoesNoPauseThatCameMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		home, paused := Home(t.TempDir()), make(chan error, 1)
		must(0, errors.Join(home.save(membershipFile, nil), home.saveSettings(Settings{})))
		must(home.ChangeSettings(func(s *Settings) error {
			go func() { _, err := home.Pause(time.Time{}); paused <- err }()
			synctest.Wait()
			s.Cores = 1
			return nil
		}))
		if err, terms := <-paused, must(home.settings()); err != nil || !terms.Paused || terms.Cores != 1 {
			t.Errorf("the pause gave %v, and left paused %v with %d cores", err, terms.Paused, terms.Cores)
		}
	})
}

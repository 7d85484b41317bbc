package volunteer

import (
	"testing"
	"time"
)

func TestWorkNeverRunsABatteryFlat(t *testing.T) {
	type step struct {
		onBattery bool
		percent   int
		works     bool
	}
	for story, steps := range map[string][]step{
		"unplugged":      {{true, 30, true}, {true, 29, false}, {false, 34, false}, {false, 35, true}},
		"a weak charger": {{false, 31, true}, {false, 30, true}, {false, 29, false}, {false, 30, false}, {false, 35, true}},
		"a dead battery": {{false, 0, true}, {false, 0, true}},
		"charging":       {{false, 5, true}, {false, 6, true}},
	} {
		var g governor
		for _, s := range steps {
			g.observe(reading{cores: 1, power: powerReading{s.onBattery, true, s.percent}})
			if d := g.decide(Settings{}, time.Time{}); s.works != (d.capacity.Slots > 0) {
				t.Errorf("%s: at %+v it decides %+v", story, s, d)
			}
		}
	}
}

func TestTheSystemsReportsAreRead(t *testing.T) {
	now := time.Unix(1_900_000_000, 0)
	for report, want := range map[string]time.Duration{
		"IdleHint=no\nIdleSinceHint=1899999000000000\n":  0,
		"IdleHint=yes\nIdleSinceHint=1899999400000000\n": 10 * time.Minute,
		"IdleHint=yes\nIdleSinceHint=0\n":                nobodyThere,
	} {
		if got, err := idleByLogind([]byte(report), now); got != want || err != nil {
			t.Errorf("%q gave %v and %v", report, got, err)
		}
	}
	if got, err := idleByIOReg([]byte(`    "HIDIdleTime" = 61000000000` + "\n")); got != 61*time.Second || err != nil {
		t.Errorf("ioreg gave %v and %v", got, err)
	}
	_, logindErr := idleByLogind(nil, now)
	if _, err := idleByIOReg(nil); err == nil || logindErr == nil {
		t.Error("silence passes for idleness")
	}
	for report, want := range map[string]powerReading{
		"Now drawing from 'AC Power'\n": {},
		"Now drawing from 'Battery Power'\n -InternalBattery-0 (id=1)\t27%; discharging; 1:02 remaining present: true\n": {true, true, 27},
	} {
		if got := powerByPMSet([]byte(report)); got != want {
			t.Errorf("%q gave %+v", report, got)
		}
	}
}

func TestIdleTimeCountsFromWhenAUserLeft(t *testing.T) {
	var s sensors
	for minute, step := range [][2]time.Duration{{nobodyThere, nobodyThere}, {time.Hour, time.Hour}, {0, 0}, {nobodyThere, time.Minute}, {nobodyThere, 2 * time.Minute}} {
		if got := s.noteIdle(step[0], time.Unix(1_900_000_000+60*int64(minute), 0)); got != step[1] {
			t.Errorf("in minute %d it has been idle for %v, want %v", minute, got, step[1])
		}
	}
}

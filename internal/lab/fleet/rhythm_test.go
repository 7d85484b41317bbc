package fleet

import (
	"math"
	"testing"
	"time"
)

func TestAFleetOffersWhatItsPausesAndDriftLeave(t *testing.T) {
	p := Field().Fleet
	p.Agents = 20_000
	// 4.5 slots, speeds and drift with a mean of e^(1/8) each, and 2 minutes paused in 17.
	want := 20_000 * 4.5 * math.Exp(0.25) * 15 / 17
	for _, from := range []time.Duration{0, time.Hour} {
		if got := p.Offered(from, from+time.Minute) / 60; math.Abs(got/want-1) > 0.02 || math.Abs(p.SpeedAfter(0)/want-1) > 0.02 {
			t.Errorf("after %v it offers %.0f, and expects %.0f, want %.0f", from, got, p.SpeedAfter(0), want)
		}
	}
}

func TestWorkEndsWhenTheSeatHasOfferedThatMuch(t *testing.T) {
	p := Field().Fleet
	for _, s := range p.Seats()[:100] {
		rhythm, pauses, now := p.Rhythm(s), p.Rhythm(s), time.Duration(0)
		for work := 1.0; work < 10_000; work *= 2 {
			end := rhythm.Finish(now, work)
			if paused, _ := pauses.Paused(end); paused || math.Abs(p.Rhythm(s).Work(now, end)-work) > 1e-6 {
				t.Fatalf("seat %d ends %v s of work from %v at %v, and is paused: %v", s.Number, work, now, end, paused)
			}
			now = end
		}
	}
}

func TestAPauseLastsItsTime(t *testing.T) {
	p := Field().Fleet
	rhythm := p.Rhythm(p.Seats()[0])
	_, now := rhythm.Paused(0)
	for range 100 {
		paused, until := rhythm.Paused(now)
		if paused && until-now != 2*time.Minute {
			t.Fatalf("a pause lasts from %v to %v", now, until)
		}
		now = until
	}
}

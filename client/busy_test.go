package client

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pki"
)

func TestACallStaysAwayAsLongAsABusyPoolAsksAndLongerEachTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := effort{distance: new(distance), gateways: 1, began: time.Now()}
		for _, least := range []time.Duration{time.Second, 2 * time.Second, 4 * time.Second, 4 * time.Second} {
			got, refused := refusal(http.StatusServiceUnavailable, strings.NewReader(`{"error": "busy", "retry_after": 1}`)), time.Now()
			e.record("gateway", got)
			e.stayAway(t.Context(), got.stayAway)
			if away := time.Since(refused); !got.busy || away < least || away > 2*least || !e.mayGoOn(0) {
				t.Errorf("after %+v it stayed away for %v, want %v or up to twice that. It goes on: %v", got, away, least, e.mayGoOn(0))
			}
		}
		time.Sleep(busyPatience)
		if e.stayAway(t.Context(), time.Second); e.mayGoOn(0) {
			t.Error("it never gives up")
		}
	})
}

func TestSilenceIsPutDownToACrowdOnlyWhileSomethingShowsOne(t *testing.T) {
	var e effort
	isExcused := func(othersServed bool) bool { return e.excusingSilence(outcome{err: errSilent}, othersServed).busy }
	if isExcused(false) || !isExcused(true) || isExcused(false) {
		t.Error("with no word of a crowd, only the answers to other calls may excuse it")
	}
	e.excusingSilence(outcome{busy: true, stayAway: time.Second}, false)
	for attempt := range excusesInACrowd + 1 {
		if excused := isExcused(false); excused != (attempt < excusesInACrowd) {
			t.Errorf("attempt %d is excused: %v", attempt, excused)
		}
	}
}

func TestWordThatThePoolHasNoLeaderEndsTheExcuses(t *testing.T) {
	for _, noLeader := range []outcome{
		refusal(http.StatusServiceUnavailable, strings.NewReader(`{"error": "the pool has no leader"}`)),
		unanswered(&pki.TunnelRefusal{}, false),
	} {
		var e effort
		e.excusingSilence(outcome{busy: true, stayAway: time.Second}, false)
		if e.excusingSilence(noLeader, false); e.excusingSilence(outcome{err: errSilent}, false).busy {
			t.Errorf("after %T, silence still puts the refusal off", noLeader.err)
		}
	}
}

func TestOnlyALongTimeInLinePutsOffAReadsRefusal(t *testing.T) {
	began := time.Now()
	for inLine, want := range map[time.Duration]time.Duration{quickSilence / 2: patience, 2 * quickSilence: 2*quickSilence + patience} {
		e := effort{request: request{method: http.MethodGet}, began: began, deadline: began.Add(patience)}
		if e.record("gateway", outcome{err: errSilent, lastLife: new(began.Add(inLine))}); e.deadline.Sub(began) != want {
			t.Errorf("after %v in line, its patience ends at %v, want %v", inLine, e.deadline.Sub(began), want)
		}
	}
}

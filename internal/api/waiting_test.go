package api

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func TestWaitersShareOneBudgetAndACrowdSlowsOnlyItsOwnReports(t *testing.T) {
	var w waiters
	var leaves []func()
	add := func(analyst string, reports int) (time.Duration, error) {
		hold, leave, err := w.add(analyst, reports)
		if err == nil {
			leaves = append(leaves, leave)
		}
		return hold, err
	}
	for count := 1; count <= waitersEach; count++ {
		hold, err := add("ann", 2)
		if perSecond := float64(2*count) / hold.Seconds(); err != nil || hold > longestHold || hold < longestHold && perSecond > reportsPerSecond+0.01 {
			t.Fatalf("each of %d is held for %v: %v", count, hold, err)
		}
	}
	if _, err := add("ann", 1); !isBusy(err) {
		t.Errorf("one too many got %v", err)
	}
	if hold, err := add("bob", 1); err != nil || hold > time.Second/2 {
		t.Errorf("another analyst is held for %v: %v", hold, err)
	}
	for _, leave := range leaves {
		leave()
	}
	if w.reports != 0 || len(w.byAnalyst) > 0 {
		t.Errorf("%d reports of %v are left", w.reports, w.byAnalyst)
	}
}

// The ids in [newCrowdWithSweep].
const sweepOfTwo, firstOfTwo, secondOfTwo = 100, 101, 102

func newCrowdWithSweep(t *testing.T) (c crowd, do func(*schema.Command)) {
	c = newCrowd(t, 0, 0, 1)
	var order *schema.Order
	_ = c.node.Peek(func(l *ledger.Ledger, _ *dispatch.Dispatcher) error { order = l.Job(1).Order().CloneVT(); return nil })
	do = func(command *schema.Command) { c.doEach(1, func(int) *schema.Command { return command }) }
	do(&schema.Command{Op: &schema.Command_OpenSet{OpenSet: &schema.OpenSet{
		Set: &schema.Set{Id: sweepOfTwo, Analyst: "analyst", Kind: schema.SetKind_SET_KIND_SWEEP, Key: "sweep", Places: 2},
	}}})
	for id, place := range map[uint64]string{firstOfTwo: "1", secondOfTwo: "2"} {
		order.Id, order.Set, order.Place = id, sweepOfTwo, place
		do(&schema.Command{Op: &schema.Command_Submit{Submit: &schema.Submit{Order: order}}})
	}
	return c, do
}

func TestAWaiterWhoHasOnlySomeOfASetIsWokenByTheirEnd(t *testing.T) {
	c, do := newCrowdWithSweep(t)
	hash := contract.HashOf([]byte("reader"))
	do(&schema.Command{Op: &schema.Command_PutAccount{PutAccount: &schema.Account{Name: "reader", TokenHash: hash[:]}}})
	share := httptest.NewRequest(http.MethodPatch, client.Prefix+"/jobs/"+ledger.JobName(firstOfTwo), strings.NewReader(`{"share": ["reader"]}`))
	share.Header.Set("Authorization", "Bearer analyst")
	c.api.ServeHTTP(httptest.NewRecorder(), share)

	s, reader := &server{node: c.node}, &call{Request: httptest.NewRequest(http.MethodGet, "/", nil), account: &schema.Account{Name: "reader"}}
	changed, reports, err := s.glance(reader, sweepOfTwo)
	if err != nil || reports == 0 {
		t.Fatalf("the reader has nothing to wait for: %v", err)
	}
	do(&schema.Command{Op: &schema.Command_Cancel{Cancel: firstOfTwo}})
	select {
	case <-changed:
	default:
		t.Error("the reader's only job has ended, and they were not woken")
	}
}

func TestAWaiterForASetIsWokenByItsEndAloneAndOnlyThenGetsItsJobs(t *testing.T) {
	c, do := newCrowdWithSweep(t)
	listed := func() int {
		request, response := httptest.NewRequest(http.MethodGet, client.Prefix+"/jobs/"+ledger.JobName(sweepOfTwo)+"?brief=true", nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer analyst")
		c.api.ServeHTTP(response, request)
		var job client.Job
		if err := json.NewDecoder(response.Body).Decode(&job); err != nil || job.Members == nil || job.Members.Count != 2 {
			t.Fatalf("got %+v: %v", job, err)
		}
		return len(job.Members.Jobs)
	}
	var changed <-chan struct{}
	_ = c.node.Peek(func(*ledger.Ledger, *dispatch.Dispatcher) error { changed = c.node.Changed(sweepOfTwo); return nil })
	woken := func() bool {
		select {
		case <-changed:
			return true
		default:
			return false
		}
	}
	if do(&schema.Command{Op: &schema.Command_Cancel{Cancel: secondOfTwo}}); woken() || listed() != 0 {
		t.Errorf("while a job runs: woken is %v, and %d jobs are listed", woken(), listed())
	}
	if do(&schema.Command{Op: &schema.Command_Cancel{Cancel: firstOfTwo}}); !woken() || listed() != 2 {
		t.Errorf("at the end: woken is %v, and %d jobs are listed", woken(), listed())
	}
}

func TestAHeldClientIsToldWhenItsNextSignOfLifeIsDueOnlyIfItHeedsThat(t *testing.T) {
	for _, test := range []struct {
		life string
		hold time.Duration
		told string
	}{{"yes", longestHold, ""}, {client.LifeAsTold, time.Second, "1.2"}, {client.LifeAsTold, 12 * time.Second, "3.6"}, {client.LifeAsTold, longestHold, "6"}} {
		response := httptest.NewRecorder()
		c := &call{Request: &http.Request{Header: http.Header{client.LifeHeader: {test.life}}}, response: response}
		c.showLifeWhileHeld(test.hold)()
		sign := response.Result()
		if sign.Body.Close(); sign.StatusCode != http.StatusProcessing || sign.Header.Get(client.NextLifeHeader) != test.told || len(response.Header()) > 0 {
			t.Errorf("%+v gave %d with %v, and left %v", test, sign.StatusCode, sign.Header, response.Header())
		}
	}
}

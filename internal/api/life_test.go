package api

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"net/textproto"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// Each interim answer reads the response's headers from another goroutine. A write to that map would end the process.
func TestReadingABodyLeavesTheHeadersToShowLife(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		err := (&call{Request: r, response: w}).decode(4, new(string))
		if err == nil || len(w.Header()) > 0 {
			t.Errorf("a body over the limit gave %v, and set %v", err, w.Header())
		}
	}))
	defer server.Close()
	response, err := server.Client().Post(server.URL, "application/json", strings.NewReader(`"too long"`))
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
}

func TestTheLeaderShowsLifeWhileItReadsSealsAndStopsWithItsCaller(t *testing.T) {
	endless := func(yield func([]byte) bool) {
		for yield(nil) {
			time.Sleep(time.Millisecond)
		}
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = dateKeys(&call{Request: r, response: w}, endless, nil)
	}))
	defer server.Close() // which waits for the reading to end
	ctx, giveUp := context.WithTimeout(t.Context(), time.Minute)
	defer giveUp()
	alive := errors.New("a sign of life came")
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error { return alive }})
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, server.URL, nil)
	request.Header.Set(client.LifeHeader, "yes")
	response, err := server.Client().Do(request)
	if err == nil {
		response.Body.Close()
	}
	if !errors.Is(err, alive) {
		t.Errorf("got %v", err)
	}
}

func TestAReadThatOnlyWaitsForSlowFollowersShowsNoLife(t *testing.T) {
	for _, test := range []struct {
		method     string
		confirming bool
		unapplied  uint64
		lives      bool
	}{
		{http.MethodGet, true, 0, false},
		{http.MethodGet, true, 5, true},
		{http.MethodGet, false, 0, true},
		{http.MethodPost, true, 0, true},
	} {
		c, applied := &call{Request: &http.Request{Method: test.method}}, uint64(1)
		c.confirming.Store(test.confirming)
		advanced := c.followProgress(func() replica.Status { return replica.Status{Applied: applied, Committed: applied + test.unapplied} }, new(line))
		if applied++; advanced() != test.lives || advanced() {
			t.Errorf("want a sign only in this case, and only after progress: %+v", test)
		}
	}
}

func TestACrowdsSignsOfLifeAskTheLogOnceInEachRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var asked uint64
		status := sharedInRounds(func() replica.Status { asked++; return replica.Status{Applied: asked} })
		for round := uint64(1); round <= 3; round++ {
			for range 1000 {
				if got := status().Applied; got != round {
					t.Fatalf("round %d has the log's answer %d", round, got)
				}
			}
			time.Sleep(lifeInterval)
		}
	})
}

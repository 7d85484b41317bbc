package client

import (
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wait"
)

// A play stands for the network, in a bubble of fake time.
type play func(*http.Request) (status int, body io.Reader)

func (p play) RoundTrip(r *http.Request) (*http.Response, error) {
	status, body := p(r)
	if status == 0 {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	return &http.Response{StatusCode: status, Header: http.Header{ResumeHeader: {"1"}}, Body: io.NopCloser(body)}, nil
}

func (p play) client(gateways ...string) *Client {
	return &Client{config: Config{Gateways: gateways}, http: &http.Client{Transport: p}}
}

func TestAFarPoolAnswersHoweverManyGatewaysItHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 350 * time.Millisecond
		var open sync.Map
		far := play(func(r *http.Request) (int, io.Reader) {
			trace := httptrace.ContextClientTrace(r.Context())
			if _, idle := open.Load(r.Host); !idle {
				time.Sleep(4 * roundTrip)
				if open.Store(r.Host, nil); trace.TLSHandshakeDone != nil {
					trace.TLSHandshakeDone(tls.ConnectionState{}, nil)
				}
			}
			if r.Context().Err() == nil {
				trace.GotConn(httptrace.GotConnInfo{})
			}
			if !wait.For(r.Context(), roundTrip) {
				return 0, nil
			}
			return http.StatusOK, strings.NewReader("{}")
		})
		if _, err := far.client("a", "b", "c", "d", "e", "f", "g", "h").Me(t.Context()); err != nil {
			t.Error(err)
		}
		time.Sleep(time.Minute)
	})
}

func TestAPoolHalfASecondAwayAnswers(t *testing.T) {
	for gateways := 1; gateways <= 4; gateways++ {
		for roundTrip := 299 * time.Millisecond; roundTrip < 650*time.Millisecond; roundTrip += 25 * time.Millisecond { // so that no two timers tie
			synctest.Test(t, func(t *testing.T) {
				if _, err := farAway(roundTrip).client([]string{"a", "b", "c", "d"}[:gateways]...).Me(t.Context()); err != nil {
					t.Errorf("%d gateways at %v: %v", gateways, roundTrip, err)
				}
				time.Sleep(time.Minute)
			})
		}
	}
}

// As through a reverse proxy that waits a second for each of two frozen gateways.
func TestAChangeUsesAConnectionThatOpensLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, err := farAway(510*time.Millisecond).client("proxy").Change(t.Context(), "1", Change{}); err != nil {
			t.Error(err)
		}
		time.Sleep(time.Minute)
	})
}

// farAway opens a connection in four round trips, even if its request has given up. Another request may then take it.
func farAway(roundTrip time.Duration) play {
	var idle sync.Map
	return func(r *http.Request) (int, io.Reader) {
		trace := httptrace.ContextClientTrace(r.Context())
		entry, _ := idle.LoadOrStore(r.Host, make(chan struct{}, 100))
		opened := entry.(chan struct{})
		if len(opened) == 0 {
			time.AfterFunc(4*roundTrip, func() {
				opened <- struct{}{}
				trace.TLSHandshakeDone(tls.ConnectionState{}, nil)
			})
		}
		select {
		case <-opened:
			trace.GotConn(httptrace.GotConnInfo{})
		case <-r.Context().Done():
		}
		if !wait.For(r.Context(), roundTrip) {
			return 0, nil
		}
		return http.StatusOK, strings.NewReader("{}")
	}
}

func TestARequestThatMustWaitItsTurnStaysWithItsGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		busy := play(func(r *http.Request) (int, io.Reader) {
			switch {
			case r.Host != "sound":
				return 0, nil
			case time.Since(began) < 30*time.Second:
				return http.StatusTooManyRequests, strings.NewReader("{}")
			}
			return http.StatusOK, strings.NewReader("{}")
		})
		if _, err := busy.client("sound", "frozen").Cancel(t.Context(), "1"); err != nil {
			t.Error(err)
		}
	})
}

// A dyingBody sends a byte a second, and breaks off at its time.
type dyingBody struct {
	ctx context.Context
	at  time.Time
}

func (b dyingBody) Read([]byte) (int, error) {
	if time.Now().Before(b.at) && wait.For(b.ctx, time.Second) {
		return 1, nil
	}
	return 0, io.ErrUnexpectedEOF
}

func TestALongExportRidesOutTheFailOverThatANewCommandWould(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dies := time.Now().Add(6 * time.Second)
		failing := play(func(r *http.Request) (int, io.Reader) {
			switch since := time.Since(dies); {
			case since < 0 && strings.HasSuffix(r.URL.Path, "/export"):
				return http.StatusOK, dyingBody{r.Context(), dies}
			case since >= 0 && since < 2700*time.Millisecond:
				return http.StatusServiceUnavailable, strings.NewReader("{}")
			}
			return http.StatusOK, strings.NewReader("{}")
		})
		if err := failing.client("g").Export(t.Context(), "1", io.Discard); err != nil {
			t.Error(err)
		}
	})
}

func TestTheLocalProxyGetsPastAFrozenGatewayAndAwaitsASlowOne(t *testing.T) {
	for method, want := range map[string]int{http.MethodGet: http.StatusOK, http.MethodPost: http.StatusGatewayTimeout} {
		synctest.Test(t, func(t *testing.T) {
			proxy := play(func(r *http.Request) (int, io.Reader) {
				if r.URL.Host == "frozen" || r.URL.Path != "/healthz" && !wait.For(r.Context(), 50*time.Second) {
					return 0, nil
				}
				return http.StatusOK, strings.NewReader("{}")
			}).client("frozen", "slow").Proxy()
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			for _, want := range []int{want, http.StatusOK} {
				got := httptest.NewRecorder()
				if proxy.ServeHTTP(got, httptest.NewRequestWithContext(ctx, method, Prefix+"/jobs", nil)); got.Code != want {
					t.Errorf("%s got %d, want %d", method, got.Code, want)
				}
			}
		})
	}
}

func TestAWaitCallsLessOftenTheLongerThePoolIsUnavailable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithTimeout(t.Context(), 1000*patience)
		defer stop()
		refusals := 0
		frozen := play(func(*http.Request) (int, io.Reader) { return 0, nil })
		if _, _ = frozen.client("g").Wait(ctx, "1", func(Job) { refusals++ }); refusals < 300 || refusals > 600 {
			t.Errorf("it called %d times, in the time of a thousand calls", refusals)
		}
	})
}

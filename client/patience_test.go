package client

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"strings"
	"sync"
	"sync/atomic"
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

// slowlyReceived stands for a pool that shows life while a long body comes. It returns false if the caller has hung up.
func slowlyReceived(r *http.Request, takes time.Duration) bool {
	const lifeInterval = 400 * time.Millisecond
	trace := httptrace.ContextClientTrace(r.Context())
	trace.GotConn(httptrace.GotConnInfo{})
	for range takes / lifeInterval {
		if !wait.For(r.Context(), lifeInterval) {
			return false
		}
		_ = trace.Got1xxResponse(http.StatusProcessing, nil)
	}
	return true
}

func TestALongSubmissionRidesOutTheTroubleThatAShortOneWould(t *testing.T) {
	const upload, trouble = 6 * time.Second, 2700 * time.Millisecond
	for name, status := range map[string]int{"a stall": 0, "a lost leader": http.StatusBadGateway, "a deposed leader": http.StatusServiceUnavailable} {
		synctest.Test(t, func(t *testing.T) {
			begins := time.Now().Add(upload)
			troubled := play(func(r *http.Request) (int, io.Reader) {
				if time.Now().Before(begins) {
					slowlyReceived(r, upload)
					return status, strings.NewReader("{}")
				} else if left := trouble - time.Since(begins); left > 0 && status != 0 {
					return http.StatusServiceUnavailable, strings.NewReader("{}")
				} else if !wait.For(r.Context(), max(left, 0)) || !slowlyReceived(r, upload) {
					return 0, nil
				}
				return http.StatusOK, strings.NewReader("{}")
			})
			if _, err := troubled.client("g").Extend(t.Context(), "1", Extension{}); err != nil {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
}

func TestALongSubmissionIsRefusedSoonAfterThePoolsLastSignOfLife(t *testing.T) {
	for _, livelyTries := range []int{1, 1000} {
		synctest.Test(t, func(t *testing.T) {
			var tries atomic.Int64
			var lastLife atomic.Pointer[time.Time]
			hung := play(func(r *http.Request) (int, io.Reader) {
				if r.Method == http.MethodPost && tries.Add(1) <= int64(livelyTries) && slowlyReceived(r, 6*time.Second) {
					lastLife.Store(new(time.Now()))
				}
				return 0, nil
			})
			_, err := hung.client("a", "b", "c").Extend(t.Context(), "1", Extension{})
			if silent := time.Since(*lastLife.Load()); !errors.Is(err, ErrUnavailable) || silent > 5*time.Second || tries.Load() > 1+maxRenewals {
				t.Errorf("after %d tries, and %v of silence: %v", tries.Load(), silent, err)
			}
		})
	}
}

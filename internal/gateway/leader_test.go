package gateway_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidepool-compute/tidepool/internal/gateway"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

func TestANewLeaderHearsOfEveryLiveLease(t *testing.T) {
	r := newRig(t)
	c1, c2 := r.newCoordinator("c1"), r.newCoordinator("c2")
	r.start(gateway.Config{}, c1, c2)
	first, second := receive(t, c1.links), receive(t, c2.links)
	first.lead(1)
	a, j := r.join(first), newJob(7, 8)
	first.grant(a, j, 9, 1, 2, 3, 4)
	first.deliver(a, &wire.ToAgent{
		Acks:      []*wire.Ack{{Block: j.lease(1).Block}, {Block: j.lease(4).Block, Outcome: wire.Ack_OUTCOME_RETRY}},
		Cancelled: []*wire.Block{j.lease(2).Block},
	})
	a.next()
	a.send(&wire.FromAgent{Released: []*wire.Block{j.lease(3).Block}, Capacity: &wire.Capacity{Slots: 5}})
	first.event()

	// The first still thinks that it leads.
	report := second.lead(2)
	want := a.hello()
	want.Signature, want.InvitationProof, want.Capacity.Slots, want.Held = nil, nil, 5, []*wire.Lease{j.lease(9), j.lease(4)}
	wantProto(t, &wire.FromGateway{Events: report}, &wire.FromGateway{Events: []*wire.Event{{Session: a.session, Attach: want}}})

	// The agent will send this answer again after the Welcome, so it is not counted twice.
	a.send(&wire.FromAgent{Answers: []*wire.Answer{j.answer(9)}, Capacity: &wire.Capacity{Slots: 6}})
	wantProto(t, second.event(), &wire.Event{Session: a.session, Capacity: &wire.Capacity{Slots: 6}})

	deposed := receive(t, c1.links)
	deposed.send(&wire.ToGateway{
		Leadership: &wire.Leadership{Leading: true, Term: 1},
		Deliveries: []*wire.Delivery{{Session: a.session, Frame: &wire.ToAgent{Leases: []*wire.Lease{j.lease(5)}}}},
	})
	token := a.token
	if second.welcome(a, time.Hour); a.token != token {
		t.Errorf("the blob token changed from %q to %q", token, a.token)
	}
	a.answer(j.answer(9))
	wantProto(t, second.event().Answers[0], j.answer(9))
}

func TestAgentsStayWhileThereIsNoLeader(t *testing.T) {
	r, c, l := withLeader(t)
	before := r.join(l)
	_ = l.conn.CloseNow()
	l = receive(t, c.links)
	during := r.dial()
	during.send(&wire.FromAgent{Hello: during.hello()})
	pooltest.Eventually(t, "both are attached", func() bool { return r.metric("agents") == 2 })

	report := l.lead(2)
	if len(report) != 2 || report[0].Session != before.session || string(report[1].Attach.InvitationProof.GetMac()) != "secret" {
		t.Errorf("the report is %v", report)
	}
}

func TestAGatewayThatIsCutOffLetsItsAgentsGo(t *testing.T) {
	tier.Long(t)
	for _, reaches := range []string{"no coordinator", "a follower"} {
		t.Run(reaches, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			c := r.newCoordinator("c1")
			r.start(gateway.Config{CutOffAfter: 3 * wire.LinkHeartbeat}, c)
			l := receive(t, c.links)
			l.lead(1)
			a := r.join(l)
			if reaches == "a follower" {
				l.send(&wire.ToGateway{Leadership: &wire.Leadership{Term: 1}})
			} else {
				l.frozen.Store(true)
			}
			if refusal := a.next().Refusal; refusal == nil || refusal.Reason != wire.Refusal_REASON_BUSY {
				t.Errorf("got %v", refusal)
			}
		})
	}
}

// Only on that status does a reverse proxy try another gateway.
func TestAGatewayThatIsCutOffAnswers503UntilItHasALeader(t *testing.T) {
	tier.Long(t)
	r := newRig(t)
	c := r.newCoordinator("c1")
	r.start(gateway.Config{CutOffAfter: 3 * wire.LinkHeartbeat}, c)
	l, name := receive(t, c.links), strings.Repeat("0", 64)
	pooltest.Eventually(t, "agents were turned away", func() bool { return r.get(wire.AgentPath).status == http.StatusServiceUnavailable })
	for _, path := range []string{wire.AgentBlobPath + name, wire.CachePath + name, "/api/v1/me"} {
		if got := r.get(path); got.status != http.StatusServiceUnavailable {
			t.Errorf("%s gets %d", path, got.status)
		}
	}
	l.lead(1)
	r.join(l)
}

func TestAGatewayThatHasLongHadNoLeaderKeepsNoRequestWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := must(gateway.New(gateway.Config{Identity: must(must(pki.NewAuthority()).NewIdentity(pki.Gateway, "g1")), Dir: t.TempDir()}))
		for _, waits := range []bool{true, false} {
			got, began := httptest.NewRecorder(), time.Now()
			g.Handler().ServeHTTP(got, httptest.NewRequest(http.MethodGet, "/api/v1/me", nil))
			if took := time.Since(began); got.Code != http.StatusServiceUnavailable || waits != (took > 0) {
				t.Errorf("got %d after %v", got.Code, took)
			}
			time.Sleep(4 * time.Second)
		}
	})
}

func TestCoordinatorsAreLearntAndRemembered(t *testing.T) {
	r, dir := newRig(t), t.TempDir()
	c1, c2 := r.newCoordinator("c1"), r.newCoordinator("c2")
	r.start(gateway.Config{Dir: dir}, c1)
	alias := strings.Replace(c1.address, "127.0.0.1", "localhost", 1)
	receive(t, c1.links).lead(1, alias, c2.address)
	if known := r.gateway.Coordinators(); len(known) != 3 {
		t.Errorf("it follows the leader, and after a restart it would know only %v", known)
	}
	receive(t, c2.links)
	if len(c1.links) > 0 {
		t.Error("the gateway linked to one coordinator under two addresses")
	}

	r.start(gateway.Config{Dir: dir})
	receive(t, c2.links)
}

func TestAReplacedHostKeepsNoLinkFromItsSuccessor(t *testing.T) {
	r := newRig(t)
	old, successor := r.newCoordinator("c1"), r.newCoordinator("c1")
	r.start(gateway.Config{}, old, successor)
	receive(t, old.links)
	receive(t, successor.links).lead(1)
}

func TestRequestsReachTheLeaderMarkedAsPublic(t *testing.T) {
	r, c, _ := withLeader(t)
	c.HandleFunc("/api/", func(w http.ResponseWriter, request *http.Request) {
		_, _ = w.Write([]byte(request.URL.RequestURI() + " " + request.Header.Get("Authorization") + " " + request.Header.Get(gateway.PublicHeader)))
	})
	// A client that names the mark as hop-by-hop must not get it removed.
	got := r.get("/api/jobs/a%2Fb?wait=1", "Authorization", "Bearer t", "Connection", gateway.PublicHeader)
	if got.body != "/api/jobs/a%2Fb?wait=1 Bearer t yes" {
		t.Errorf("the leader saw %q", got.body)
	}
}

func TestAStalledUploadIsEndedButASlowAnswerIsNot(t *testing.T) {
	t.Parallel()
	r, c, _ := withLimits(t, func(g *gateway.Gateway) { g.SetStalls(2*time.Second, time.Second) })
	stalled := make(chan error, 1)
	c.HandleFunc("/api/stalled", func(_ http.ResponseWriter, request *http.Request) {
		_, err := io.Copy(io.Discard, request.Body)
		stalled <- err
	})
	c.HandleFunc("/api/slow", func(w http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		conn := must(tls.Dial("tcp", r.address, pki.ClientTLS(r.authority.Pin())))
		defer conn.Close()
		fmt.Fprint(conn, "PUT /api/stalled HTTP/1.1\r\nHost: pool\r\nContent-Length: 100000\r\n\r\n", strings.Repeat("x", 100))
		fmt.Fprint(w, <-stalled)
	})
	response, err := r.http.Post("https://"+r.address+"/api/slow", "text/plain", strings.NewReader("whole"))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if got := string(must(io.ReadAll(response.Body))); got != io.ErrUnexpectedEOF.Error() {
		t.Errorf("got %q", got)
	}
}

func TestWithoutALeaderARequestIsSurelyNotForwarded(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.start(gateway.Config{}, r.newCoordinator("c1"))
	got := r.get("/api/jobs")
	if got.status != http.StatusServiceUnavailable || got.header.Get(gateway.ForwardedHeader) != "no" || !strings.Contains(got.body, "no leader") {
		t.Errorf("got %v", got)
	}
}

// While a wrong clock is put right, a gateway can have its link and yet an expired certificate. Its callers must try again.
func TestARefusalOfTheGatewayIsNoAnswerToItsCaller(t *testing.T) {
	t.Parallel()
	r, c, _ := withLeader(t)
	c.Handle("/api/jobs", pki.Only(pki.Keeper, http.NotFoundHandler()))
	c.HandleFunc("/api/accounts", func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) })
	got := r.get("/api/jobs")
	if got.status != http.StatusServiceUnavailable || !strings.HasPrefix(got.body, `{"error":"the leader refuses this gateway`) {
		t.Errorf("with the gateway refused, got %v", got)
	}
	if got := r.get("/api/accounts"); got.status != http.StatusForbidden {
		t.Errorf("with the caller refused, got %v", got)
	}
}

func TestALongPollEndsWithItsLeader(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for name, lose := range map[string]func(*link){
		"steps down": func(l *link) { l.send(&wire.ToGateway{Leadership: &wire.Leadership{Term: 2}}) },
		"dies":       func(l *link) { _ = l.conn.CloseNow() },
		"freezes":    func(l *link) { l.frozen.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, c, l := withLeader(t)
			c.HandleFunc("/api/", func(_ http.ResponseWriter, request *http.Request) {
				lose(l)
				<-request.Context().Done()
			})
			if got := r.get("/api/jobs/1"); got.status != http.StatusBadGateway || got.header.Get(gateway.ForwardedHeader) != "" {
				t.Errorf("got %v", got)
			}
		})
	}
}

// partingWord is a leader that ends its answer because the gateway hung up, fast enough for that to be heard.
type partingWord struct{ asked chan struct{} }

func (p partingWord) RoundTrip(request *http.Request) (*http.Response, error) {
	httptrace.ContextClientTrace(request.Context()).GotConn(httptrace.GotConnInfo{})
	close(p.asked)
	<-request.Context().Done()
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

func TestAnAnswerToTheGatewaysHangingUpIsNotPassedOn(t *testing.T) {
	t.Parallel()
	leader := partingWord{make(chan struct{})}
	r, _, l := withLimits(t, func(g *gateway.Gateway) { g.SetUpstream(leader) })
	go func() { <-leader.asked; _ = l.conn.CloseNow() }()
	if got := r.get("/api/jobs/1"); got.status != http.StatusBadGateway {
		t.Errorf("got %v", got)
	}
}

func TestConfirmingALeaderNeverBringsBackAnOlderListOfCoordinators(t *testing.T) {
	r, first, l := withLeader(t)
	var confirming sync.WaitGroup
	t.Cleanup(confirming.Wait)
	confirming.Go(func() {
		for t.Context().Err() == nil {
			r.gateway.ConfirmLeader()
		}
	})
	addresses := []string{first.address}
	for i := range 10 {
		added := r.newCoordinator(fmt.Sprint("c", i+2))
		addresses = append(addresses, added.address)
		l.send(&wire.ToGateway{Leadership: &wire.Leadership{Leading: true, Term: 1, Coordinators: addresses}})
		for known, began := false, time.Now(); len(added.links) == 0; runtime.Gosched() {
			knew := known
			if known = slices.Contains(r.gateway.KnownCoordinators(), added.address); knew && !known || time.Since(began) > patience {
				t.Fatalf("the gateway forgot coordinator %d", i+2)
			}
		}
	}
}

func TestSignsOfLifePassOnlyOnceTheBodyHasCome(t *testing.T) {
	r, c, _ := withLeader(t)
	sent := make(chan bool, 1)
	c.HandleFunc("/api/", func(w http.ResponseWriter, request *http.Request) {
		w.WriteHeader(http.StatusProcessing)
		sent <- true
		_, _ = io.Copy(io.Discard, request.Body)
		w.WriteHeader(http.StatusProcessing)
	})
	conn := must(tls.Dial("tcp", r.address, pki.ClientTLS(r.authority.Pin())))
	defer conn.Close()
	half := strings.Repeat("x", 100_000)
	fmt.Fprint(conn, "PUT /api/file HTTP/1.1\r\nHost: pool\r\nContent-Length: 200000\r\n\r\n", half)
	receive(t, sent)
	must(0, conn.SetReadDeadline(time.Now().Add(300*time.Millisecond)))
	if early, _ := io.ReadAll(conn); len(early) > 0 {
		t.Fatalf("after %q nginx would send no more of the body", early)
	}
	must(0, conn.SetReadDeadline(time.Now().Add(time.Minute)))
	fmt.Fprint(conn, half)
	got := string(must(io.ReadAll(conn)))
	interim, final, answered := strings.Cut(got, "HTTP/1.1 200 OK")
	if !strings.HasPrefix(interim, "HTTP/1.1 102") || !answered {
		t.Errorf("got %q", got)
	}
	if !strings.Contains(final, "\r\nConnection: close\r\n") {
		t.Errorf("the answer that follows a sign of life leaves its connection open: %q", final)
	}
}

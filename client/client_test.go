package client_test

import (
	"bytes"
	"crypto/tls"
	"encoding/json"
	"errors"
	"flag"
	"io"
	"log"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/jobfile"
)

func TestMain(m *testing.M) {
	// These tests only wait, so all of them may run at once on any number of cores.
	_ = flag.Set("test.parallel", "100")
	m.Run()
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// gateways serves each handler as a gateway of one pool. A nil handler is a gateway that is down.
func gateways(t *testing.T, handlers ...http.HandlerFunc) client.Config {
	authority := must(pki.NewAuthority())
	config := client.Config{CAPin: string(authority.Pin()), Token: "token"}
	for _, handler := range handlers {
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		config.Gateways = append(config.Gateways, listener.Addr().String())
		// A gateway that is down keeps its port, so that nobody else's server can take it.
		secure := &tls.Config{}
		if handler != nil {
			secure = must(authority.NewIdentity(pki.Gateway, "g")).PublicTLS()
		}
		server := &http.Server{Handler: handler, ErrorLog: log.New(io.Discard, "", 0)}
		go func() { _ = server.Serve(tls.NewListener(listener, secure)) }()
		t.Cleanup(func() { server.Close() })
	}
	return config
}

func answer(status int, body any) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(status)
		_ = json.NewEncoder(w).Encode(body)
	}
}

// healthPath is asked whenever a long answer is slow.
const healthPath = "/healthz"

// inTurn gives each API request to the next handler, and all that remain to the last.
func inTurn(handlers ...http.HandlerFunc) http.HandlerFunc {
	var next atomic.Int64
	return func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != healthPath {
			handlers[min(int(next.Add(1)), len(handlers))-1](w, r)
		}
	}
}

var (
	noLeader   = answer(http.StatusServiceUnavailable, client.Error{Message: "no leader"})
	lostLeader = answer(http.StatusBadGateway, client.Error{Message: "lost the leader"})
	running    = answer(http.StatusOK, client.Job{ID: "1", State: client.Running, Receipt: "first"})
)

func frozen(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }

func hangUp(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

func jobFile(t *testing.T) *jobfile.Job {
	return must(jobfile.Load(must(kernels.Job{Shards: 4, Input: []byte("terrain")}.Write(t.TempDir()))))
}

func TestACallTriesEveryGateway(t *testing.T) {
	t.Parallel()
	pool := must(client.New(gateways(t, nil, noLeader, frozen, hangUp, running)))
	if job, err := pool.Status(t.Context(), "1"); err != nil || job.State != client.Running {
		t.Fatalf("got %+v, %v", job, err)
	}
}

func TestASubmissionGetsPastGatewaysThatNeverShakeHands(t *testing.T) {
	t.Parallel()
	config := gateways(t, running)
	for range 2 {
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		defer listener.Close()
		config.Gateways = slices.Insert(config.Gateways, 0, listener.Addr().String())
	}
	if _, err := must(client.New(config)).Submit(t.Context(), jobFile(t), client.SubmitOptions{}); err != nil {
		t.Fatal(err)
	}
}

func TestARefusedSubmissionIsKnownToHaveNoEffect(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	_, err := must(client.New(gateways(t, nil, noLeader))).Submit(t.Context(), jobFile(t), client.SubmitOptions{})
	if !errors.Is(err, client.ErrUnavailable) || errors.As(err, new(*client.UnknownOutcomeError)) {
		t.Fatalf("got %v", err)
	}
}

func TestASubmissionKeepsOneKeyAndTellsItWhenItsOutcomeIsUnknown(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	var keys sync.Map
	respond := inTurn(lostLeader, noLeader)
	config := gateways(t, func(w http.ResponseWriter, r *http.Request) {
		var submission client.Submission
		_ = json.NewDecoder(r.Body).Decode(&submission)
		keys.Store(submission.Key, true)
		respond(w, r)
	})
	_, err := must(client.New(config)).Submit(t.Context(), jobFile(t), client.SubmitOptions{})
	unknown, ok := errors.AsType[*client.UnknownOutcomeError](err)
	if !ok || unknown.Key == "" || !strings.Contains(err.Error(), "--key "+unknown.Key) {
		t.Fatalf("got %v", err)
	}
	for key := range keys.Range {
		if key != unknown.Key {
			t.Errorf("an attempt had the key %q, not %q", key, unknown.Key)
		}
	}
}

func TestOnlyMissingFilesAreUploaded(t *testing.T) {
	t.Parallel()
	input := contract.HashOf([]byte("terrain"))
	me := func(_ http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, "/me") {
			t.Errorf("got %s %s after a broken upload", r.Method, r.URL.Path)
		}
	}
	var uploads atomic.Int64
	upload := func(_ http.ResponseWriter, r *http.Request) {
		uploads.Add(1)
		if body, _ := io.ReadAll(r.Body); !strings.HasSuffix(r.URL.Path, input.String()) || string(body) != "terrain" {
			t.Errorf("%s got %.20q", r.URL.Path, body)
		}
	}
	missing := answer(http.StatusConflict, client.Error{Message: "missing", Missing: []contract.Hash{input}})
	config := gateways(t, inTurn(missing, hangUp, me, upload, running))
	if _, err := must(client.New(config)).Submit(t.Context(), jobFile(t), client.SubmitOptions{}); err != nil || uploads.Load() != 1 {
		t.Fatalf("got %v, after %d uploads", err, uploads.Load())
	}
}

// An upload has no deadline, so only quick requests may find out whether the pool is back.
func TestABrokenUploadIsNotRepeatedWithoutALeader(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	missing := answer(http.StatusConflict, client.Error{Message: "missing", Missing: []contract.Hash{contract.HashOf([]byte("terrain"))}})
	config := gateways(t, inTurn(missing, lostLeader, func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet {
			t.Errorf("got %s %s", r.Method, r.URL.Path)
		}
		noLeader(w, r)
	}))
	if _, err := must(client.New(config)).Submit(t.Context(), jobFile(t), client.SubmitOptions{}); !errors.Is(err, client.ErrUnavailable) {
		t.Fatalf("got %v", err)
	}
}

func TestAChangeThatIsNotSafeToRepeatIsNotRepeated(t *testing.T) {
	t.Parallel()
	config := gateways(t, inTurn(noLeader, lostLeader, answer(http.StatusOK, client.Invitation{})))
	_, err := must(client.New(config)).Invite(t.Context(), client.NewInvitation{Owner: "library"})
	if !errors.As(err, new(*client.UnknownOutcomeError)) {
		t.Fatalf("got %v", err)
	}
}

func TestASettingIsSentAgainWithItsID(t *testing.T) {
	t.Parallel()
	ids, changes := make(chan string, 100), inTurn(lostLeader, running)
	config := gateways(t, func(w http.ResponseWriter, r *http.Request) {
		ids <- r.Header.Get(client.RequestHeader)
		changes(w, r)
	})
	_, err := must(client.New(config)).Change(t.Context(), "1", client.Change{Share: []string{"bob"}})
	if first := <-ids; err != nil || first == "" || <-ids != first {
		t.Errorf("the change was not repeated with its id: %v", err)
	}
}

func TestARefusalAfterALostAnswerIsJudgedWithCare(t *testing.T) {
	t.Parallel()
	after := func(status int) *client.Client {
		return must(client.New(gateways(t, inTurn(lostLeader, answer(status, client.Error{Message: "refused"})))))
	}
	findsNothing := answer(http.StatusNotFound, client.Error{Message: "no such job"})
	if must(client.New(gateways(t, inTurn(lostLeader, findsNothing)))).Delete(t.Context(), "1") == nil {
		t.Error("a job that never existed was deleted")
	}
	members := answer(http.StatusOK, client.Pool{Coordinators: []client.Coordinator{{Name: "c1"}}})
	for name, existed := range map[string]bool{"c1": true, "c9": false} {
		pool := must(client.New(gateways(t, inTurn(members, lostLeader, findsNothing, members))))
		if _, err := pool.RemoveCoordinator(t.Context(), name); (err == nil) != existed {
			t.Errorf("removing %s gave %v", name, err)
		}
	}
	if _, err := after(http.StatusLocked).Submit(t.Context(), jobFile(t), client.SubmitOptions{Key: "k"}); err == nil || !strings.Contains(err.Error(), "--key k") {
		t.Errorf("the job may have been made before the halt, but got %v", err)
	}
}

func TestAChangeWhoseLostRefusalNoLongerHoldsIsSentAnew(t *testing.T) {
	t.Parallel()
	var spent atomic.Value
	config := gateways(t, func(w http.ResponseWriter, r *http.Request) {
		switch id := r.Header.Get(client.RequestHeader); {
		case spent.CompareAndSwap(nil, id):
			lostLeader(w, r)
		case spent.Load() == id:
			answer(http.StatusConflict, client.Error{Message: "refused before", SpentID: true})(w, r)
		default:
			running(w, r)
		}
	})
	if _, err := must(client.New(config)).Submit(t.Context(), jobFile(t), client.SubmitOptions{}); err != nil {
		t.Error(err)
	}
}

func TestWaitRidesOutWhatOtherCallsGiveUpOn(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	var outlasted atomic.Bool
	halted := answer(http.StatusLocked, client.Error{Message: "halted"})
	afterwards := inTurn(halted, running, hangUp, answer(http.StatusOK, client.Job{State: client.Sealed}))
	config := gateways(t, func(w http.ResponseWriter, r *http.Request) {
		if outlasted.Load() {
			afterwards(w, r)
		} else {
			noLeader(w, r)
		}
	})
	var notes []string
	job, err := must(client.New(config)).Wait(t.Context(), "1", func(job client.Job) {
		outlasted.Store(true)
		notes = append(notes, job.Waiting)
	})
	if want := []string{"the pool is unavailable; still trying", "halted", ""}; err != nil || job.State != client.Sealed || !slices.Equal(notes, want) {
		t.Fatalf("got %v, %v, and the notes %q", job.State, err, notes)
	}
}

func TestWaitTakesOneRequestIfItIsToldHowLongTheSilenceMayBe(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	var requests atomic.Int32
	config := gateways(t, func(w http.ResponseWriter, r *http.Request) {
		requests.Add(1)
		w.Header().Set(client.NextLifeHeader, "6")
		w.WriteHeader(http.StatusProcessing)
		time.Sleep(3 * time.Second) // which would otherwise pass for a frozen gateway
		answer(http.StatusOK, json.RawMessage(`{"job": "1", "state": "sealed", "outputs": {"sum": [[7]]}}`))(w, r)
	})
	if job, err := must(client.New(config)).Wait(t.Context(), "1", nil); err != nil || len(job.Outputs) != 1 || requests.Load() != 1 {
		t.Errorf("after %d requests it gave %+v, %v", requests.Load(), job, err)
	}
}

func TestWaitGivesUpOnAnotherPoolAndOnARefusal(t *testing.T) {
	t.Parallel()
	config := gateways(t, answer(http.StatusNotFound, client.Error{Message: "there is no job"}))
	if _, err := must(client.New(config)).Wait(t.Context(), "1", nil); err == nil || err.Error() != "there is no job" {
		t.Errorf("got %v", err)
	}
	config.CAPin = gateways(t).CAPin
	if _, err := must(client.New(config)).Wait(t.Context(), "1", nil); !errors.Is(err, pki.ErrUntrusted) {
		t.Errorf("got %v", err)
	}
}

func TestTheLastReceiptOutlivesTheProcess(t *testing.T) {
	t.Parallel()
	shown := make(chan string, 2)
	path := filepath.Join(t.TempDir(), "analyst.toml")
	config := gateways(t, func(w http.ResponseWriter, r *http.Request) {
		shown <- r.Header.Get(client.ReceiptHeader)
		running(w, r)
	})
	if err := config.Save(path); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"", "first"} {
		loaded := must(client.LoadConfig(path))
		loaded.CoordinatorPin = "" // this gateway has no coordinator
		must(must(client.New(loaded)).Status(t.Context(), "1"))
		if got := <-shown; got != want {
			t.Errorf("showed %q, want %q", got, want)
		}
	}
}

func TestADownloadThatIsCutShortFails(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	cut := func(w http.ResponseWriter, r *http.Request) {
		_, _ = w.Write(make([]byte, 100_000))
		hangUp(w, r)
	}
	var file bytes.Buffer
	if err := must(client.New(gateways(t, inTurn(running, cut)))).Export(t.Context(), "1", &file); err == nil || file.Len() > 100_000 {
		t.Fatalf("got %d bytes and %v", file.Len(), err)
	}
}

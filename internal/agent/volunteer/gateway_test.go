package volunteer

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// patience only turns a hang into a failure.
const patience = 2 * time.Minute

// An agent in this process would lower it for good, and every pool that a later test starts would starve on a busy machine.
func init() { lowerPriority = func() error { return nil } }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// awaitStatus returns once the agent is in the state, for a reason that contains why.
func awaitStatus(t *testing.T, home Home, state State, why string) Status {
	t.Helper()
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		status, err := home.Status()
		if status.State == state && strings.Contains(status.Why, why) {
			return status
		}
		if time.Since(began) > patience {
			t.Fatalf("the status is %+v (%v), want %s: %s", status, err, state, why)
		}
	}
}

// fakeGateway answers every Hello with reply.
func fakeGateway(t *testing.T, identity *pki.Identity, reply *wire.ToAgent) pki.Invite {
	listener := must(tls.Listen("tcp", "127.0.0.1:0", identity.PublicTLS()))
	server := &http.Server{ErrorLog: log.New(io.Discard, "", 0), Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn, err := websocket.Accept(w, r, nil)
		if err != nil {
			return
		}
		defer func() { _ = conn.CloseNow() }()
		for _, frame := range []*wire.ToAgent{{Challenge: []byte("challenge")}, reply} {
			_ = conn.Write(t.Context(), websocket.MessageBinary, must(frame.MarshalVT()))
			_, _, _ = conn.Read(t.Context())
		}
	})}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	return pki.Invite{Gateways: []string{listener.Addr().String()}, CAPin: identity.Pin(), Secret: pki.NewSecret()}
}

func newGatewayIdentity() (*pki.Authority, *pki.Identity) {
	authority := must(pki.NewAuthority())
	return authority, must(authority.NewIdentity(pki.Gateway, "g1"))
}

var welcome = &wire.ToAgent{Welcome: &wire.Welcome{Worker: 1, Owner: "owner", HeartbeatMs: 600_000}}

func runMember(t *testing.T, invite pki.Invite, prepare ...func(Home)) Home {
	home := Home(t.TempDir())
	if _, _, err := home.accept(invite); errors.Join(err, home.saveSettings(Settings{})) != nil {
		t.Fatal(err)
	}
	for _, step := range prepare {
		step(home)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		if err := home.Run(ctx, Options{Logger: slog.New(slog.DiscardHandler), haste: 10}); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(func() { cancel(); running.Wait() })
	return home
}

func TestExpiredCertificateIsNamedAndItsReplacementNeedsNoHelp(t *testing.T) {
	t.Parallel()
	authority, identity := newGatewayIdentity()
	renew := func(at time.Time) {
		if err := identity.Adopt(must(authority.Renew(identity.Certificate(), at))); err != nil {
			t.Fatal(err)
		}
	}
	renew(time.Now().Add(-2 * pki.Lifetime))
	home := runMember(t, fakeGateway(t, identity, welcome))
	awaitStatus(t, home, Offline, "expired certificate")
	// A certificate from a month ago is what a clock that has jumped a month ahead sees.
	renew(time.Now().AddDate(0, -1, 0))
	awaitStatus(t, home, Waiting, "")
}

func TestTooOldAgentIsToldWhatToDo(t *testing.T) {
	t.Parallel()
	_, identity := newGatewayIdentity()
	tooOld := &wire.ToAgent{Refusal: &wire.Refusal{Reason: wire.Refusal_REASON_TOO_OLD, Message: "the pool needs protocol 2"}}
	awaitStatus(t, runMember(t, fakeGateway(t, identity, tooOld)), Offline, "needs protocol 2 (install a newer tidepool")
}

func TestJoiningTrustsOnlyThePinnedPool(t *testing.T) {
	t.Parallel()
	_, identity := newGatewayIdentity()
	other, _ := newGatewayIdentity()
	home, right := Home(t.TempDir()), fakeGateway(t, identity, welcome)
	wrong, asTheyAre := right, func(*Settings) error { return nil }
	wrong.CAPin = other.Pin()

	if _, err := home.Join(t.Context(), wrong, asTheyAre); !errors.Is(err, pki.ErrUntrusted) {
		t.Fatalf("joining an impostor gave %v", err)
	}
	if joined, err := home.Join(t.Context(), right, asTheyAre); err != nil || !joined.Settings.LowPriority || must(home.membership()).Invitation != nil {
		t.Fatalf("joining gave %+v and %v", joined, err)
	}
	if _, err := home.Join(t.Context(), wrong, asTheyAre); err == nil || !strings.Contains(err.Error(), "another pool") {
		t.Fatalf("joining a second pool gave %v", err)
	}
	right.CAPin = pki.WebPKI
	if _, err := home.Join(t.Context(), right, asTheyAre); err == nil || !strings.Contains(err.Error(), "the same kind of pin") {
		t.Fatalf("an invitation without the pin gave %v", err)
	}
}

func TestAFolderWithItsOwnersSpoolOrCacheIsRefused(t *testing.T) {
	t.Parallel()
	_, identity := newGatewayIdentity()
	invite := fakeGateway(t, identity, welcome)
	for _, name := range []string{spoolDir, cacheDir} {
		home := Home(t.TempDir())
		mail := filepath.Join(home.path(name), "mail")
		if err := os.MkdirAll(mail, 0o700); err != nil {
			t.Fatal(err)
		}
		err := home.Run(t.Context(), Options{Invite: &invite, Logger: slog.New(slog.DiscardHandler)})
		if _, lost := os.Stat(mail); err == nil || !strings.Contains(err.Error(), "a folder of its own") || lost != nil {
			t.Errorf("%s: got %v, and %v", name, err, lost)
		}
	}
}

func TestBrokenSettingsStopWorkUntilMended(t *testing.T) {
	t.Parallel()
	_, identity := newGatewayIdentity()
	home := runMember(t, fakeGateway(t, identity, welcome))
	awaitStatus(t, home, Waiting, "")
	whole := string(must(os.ReadFile(home.path(settingsFile))))
	for _, edit := range []struct {
		text  string
		state State
	}{{"cores = 'two'", Resting}, {"cores = 2", Waiting}} {
		if err := os.WriteFile(home.path(settingsFile), []byte(strings.Replace(whole, "cores = 0", edit.text, 1)), 0o600); err != nil {
			t.Fatal(err)
		}
		awaitStatus(t, home, edit.state, "")
	}
}

func TestLostSettingsStopWorkUntilGivenAgain(t *testing.T) {
	t.Parallel()
	_, identity := newGatewayIdentity()
	home := runMember(t, fakeGateway(t, identity, welcome))
	for _, lose := range []func(path string) error{os.Remove, func(path string) error { return os.Truncate(path, 0) }} {
		awaitStatus(t, home, Waiting, "")
		// Windows deletes no file while the agent is reading it.
		pooltest.Eventually(t, "the settings were lost", func() bool { return lose(home.path(settingsFile)) == nil })
		awaitStatus(t, home, Resting, "missing or empty")
		terms := must(home.ChangeSettings(func(s *Settings) error { s.MainsOnly, s.BusyPercent = false, 0; return nil }))
		if terms.Cores != Considerate().Cores {
			t.Fatalf("it works %v", terms)
		}
	}
}

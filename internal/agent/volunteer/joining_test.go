package volunteer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/terms"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

func sameTerms(*Settings) error { return nil }

func refusing(reason wire.Refusal_Reason) *wire.ToAgent {
	return &wire.ToAgent{Refusal: &wire.Refusal{Reason: reason, Message: "no"}}
}

func writeOwn(t *testing.T, home Home, name string) (isKept func() bool) {
	const text = `{"version": 1, "state": "mine"}`
	if err := errors.Join(os.MkdirAll(filepath.Dir(home.path(name)), 0o700), os.WriteFile(home.path(name), []byte(text), 0o600)); err != nil {
		t.Fatal(err)
	}
	return func() bool { now, _ := os.ReadFile(home.path(name)); return string(now) == text }
}

// runInvited runs an agent as a dedicated machine does, and tells how that ends.
func runInvited(t *testing.T, home Home, invite pki.Invite) (ended <-chan error, stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	end := make(chan error, 1)
	go func() {
		defer close(end)
		end <- home.Run(ctx, Options{Invite: &invite, Logger: slog.New(slog.DiscardHandler), haste: 10})
	}()
	stop = func() { cancel(); <-end } //nolint:errcheck // the test reads it where it matters
	t.Cleanup(stop)
	return end, stop
}

func TestNoFileOfTheVolunteersIsReplacedOrDeleted(t *testing.T) {
	t.Parallel()
	_, identity := newGatewayIdentity()
	invite := fakeGateway(t, identity, welcome)
	for _, name := range append([]string{updatesDir + "/notes.txt"}, homeFiles...) {
		home := Home(t.TempDir())
		isKept := writeOwn(t, home, name)
		_, err := home.Join(t.Context(), invite, sameTerms)
		if _, _ = home.Leave(t.Context()); err == nil || !strings.Contains(err.Error(), "a folder of its own") || !isKept() {
			t.Errorf("%s: got %v, and kept is %v", name, err, isKept())
		}
	}

	home := Home(t.TempDir())
	must(home.Join(t.Context(), invite, sameTerms))
	kept := map[string]func() bool{}
	for _, name := range []string{"updates/notes.txt", "updates/v1.0.0/notes.txt", ".cache-of-mine", ".status.json-backup"} {
		kept[name] = writeOwn(t, home, name)
	}
	program := writeOwn(t, home, "updates/v1.0.0/tidepool")
	must(home.Leave(t.Context()))
	for name, isKept := range kept {
		if !isKept() || program() {
			t.Errorf("after leaving, %s is kept: %v, and the update: %v", name, isKept(), program())
		}
	}
}

func TestAFolderWithOnlyAnAgentsLogCanBeJoined(t *testing.T) {
	t.Parallel()
	_, identity := newGatewayIdentity()
	invite := fakeGateway(t, identity, welcome)
	for _, write := range []func(log io.Writer){
		func(log io.Writer) { fmt.Fprint(log, "") },
		func(log io.Writer) { fmt.Fprintln(log, "tidepool:", ErrNotJoined) },
		func(log io.Writer) { slog.New(slog.NewTextHandler(log, nil)).Warn("no pool") },
	} {
		home := Home(t.TempDir())
		write(home.Log())
		if _, err := home.Join(t.Context(), invite, sameTerms); err != nil {
			t.Error(err)
		}
	}
}

func TestAHomeWithADamagedKeyAndStatusCanBeLeft(t *testing.T) {
	t.Parallel()
	_, identity := newGatewayIdentity()
	home, invite := Home(t.TempDir()), fakeGateway(t, identity, welcome)
	must(home.Join(t.Context(), invite, sameTerms))
	must(0, errors.Join(os.WriteFile(home.path(membershipFile), nil, 0o600), os.WriteFile(home.path(statusFile), nil, 0o600)))
	if _, err := home.Leave(t.Context()); err != nil {
		t.Fatal(err)
	}
	must(home.Join(t.Context(), invite, sameTerms))
}

func TestAMemberThatIsTurnedAwayKeepsRunning(t *testing.T) {
	t.Parallel()
	_, identity := newGatewayIdentity()
	for _, reason := range []wire.Refusal_Reason{wire.Refusal_REASON_TOO_OLD, wire.Refusal_REASON_BANNED, wire.Refusal_REASON_NOT_INVITED} {
		home := Home(t.TempDir())
		must(home.Join(t.Context(), fakeGateway(t, identity, welcome), func(s *Settings) error { *s = Settings{}; return nil }))
		ended, stop := runInvited(t, home, fakeGateway(t, identity, refusing(reason)))
		for status := (Status{}); !strings.Contains(status.Why, "refused"); status, _ = home.Status() {
			select {
			case err := <-ended:
				t.Fatalf("%v ended the agent: %v", reason, err)
			case <-time.After(20 * time.Millisecond):
			}
		}
		if stop(); (must(home.membership()).Invitation == nil) != (reason == wire.Refusal_REASON_NOT_INVITED) {
			t.Errorf("after %v the invitation is %x", reason, must(home.membership()).Invitation)
		}
	}
}

func TestAJoinThatIsTooOldKeepsItsKey(t *testing.T) {
	t.Parallel()
	_, identity := newGatewayIdentity()
	home := Home(t.TempDir())
	if _, err := home.Join(t.Context(), fakeGateway(t, identity, refusing(wire.Refusal_REASON_TOO_OLD)), sameTerms); err == nil {
		t.Fatal("it joined")
	}
	if m, err := home.membership(); err != nil || m.Invitation == nil {
		t.Errorf("it has %+v: %v", m, err)
	}
}

func TestAFailedJoinLeavesAMemberItsGateways(t *testing.T) {
	t.Parallel()
	_, identity := newGatewayIdentity()
	home, first := Home(t.TempDir()), fakeGateway(t, identity, welcome)
	must(home.Join(t.Context(), first, sameTerms))
	for _, reason := range []wire.Refusal_Reason{wire.Refusal_REASON_NOT_INVITED, wire.Refusal_REASON_CLONE} {
		_, err := home.Join(t.Context(), fakeGateway(t, identity, refusing(reason)), sameTerms)
		if gateways := must(home.membership()).Gateways; err == nil || !slices.Contains(gateways, first.Gateways[0]) {
			t.Errorf("after %v it knows %v", err, gateways)
		}
	}
}

func TestAMemberKeepsItsOfficesCacheUntilAnotherIsNamed(t *testing.T) {
	t.Parallel()
	_, identity := newGatewayIdentity()
	home := Home(t.TempDir())
	for _, step := range []struct{ named, want string }{{"http://first", "http://first"}, {"", "http://first"}, {"http://second", "http://second"}} {
		invite := fakeGateway(t, identity, welcome)
		invite.Cache = step.named
		must(home.Join(t.Context(), invite, sameTerms))
		if cache := must(home.membership()).Cache; cache != step.want {
			t.Errorf("after an invitation with %q its cache is %q", step.named, cache)
		}
	}
}

func TestAnInvitationFromAcrossNewKeysIsThePoolsOwn(t *testing.T) {
	t.Parallel()
	authority, identity := newGatewayIdentity()
	before := fakeGateway(t, identity, welcome)
	renewed := must(must(authority.Replace(time.Now())).Retire(time.Now()))
	after := fakeGateway(t, must(renewed.NewIdentity(pki.Gateway, "g1")), welcome)
	stale := pki.Invite{Gateways: after.Gateways, CAPin: before.CAPin, Secret: before.Secret}
	for _, invites := range [][2]pki.Invite{{before, after}, {after, stale}} {
		home := Home(t.TempDir())
		must(home.Join(t.Context(), invites[0], sameTerms))
		key := must(home.membership()).KeySeed
		_, err := home.Join(t.Context(), invites[1], sameTerms)
		if m := must(home.membership()); err != nil || !bytes.Equal(m.KeySeed, key) || m.CAPin != after.CAPin {
			t.Errorf("got %v, and the pin %v", err, m.CAPin)
		}
	}
}

func TestSettingsThatAreCutAnywhereGiveNoOtherTerms(t *testing.T) {
	home, terms := Home(t.TempDir()), settingsOf(t, "cores = 12\ntraffic = '1GiB'\nhours = '22-7'\nbusy_percent = 25\nlow_priority = true\nno_updates = true")
	if err := home.saveSettings(terms); err != nil {
		t.Fatal(err)
	}
	whole := must(os.ReadFile(home.path(settingsFile)))
	for size := range whole {
		if err := os.WriteFile(home.path(settingsFile), whole[:size], 0o600); err != nil {
			t.Fatal(err)
		}
		if got, err := home.settings(); err == nil && got.String() != terms.String() || err != nil && !errors.Is(err, errNoSettings) {
			t.Fatalf("cut to %d bytes, it works %v (%v)", size, got, err)
		}
	}
}

func TestAnAgentRestsThroughARestartUntilItsTermsAreGivenAgain(t *testing.T) {
	t.Parallel()
	_, identity := newGatewayIdentity()
	home, invite := Home(t.TempDir()), fakeGateway(t, identity, welcome)
	_, stop := runInvited(t, home, invite)
	for _, left := range []string{"cores = 3\nhours = \x00\x00", ""} {
		awaitStatus(t, home, Waiting, "")
		stop()
		if _ = os.Remove(home.path(settingsFile)); left != "" {
			_ = os.WriteFile(home.path(settingsFile), []byte(left), 0o600)
		}
		_, stop = runInvited(t, home, invite)
		awaitStatus(t, home, Resting, "run tidepool agent set")
		for _, paused := range []bool{true, false} {
			if got, err := home.changePause(func(t *terms.Terms) { t.Paused = paused }); !errors.Is(err, errNoSettings) {
				t.Errorf("a pause or its end gave the terms %v, and %v", got, err)
			}
		}
		terms := must(home.ChangeSettings(func(s *Settings) error { s.MainsOnly, s.BusyPercent, s.LowPriority = false, 0, false; return nil }))
		if left != "" && terms.Cores != 3 {
			t.Errorf("it works %v", terms)
		}
	}
}

func TestALaterInvitationDoesNotReplaceTheProofOfTheFirst(t *testing.T) {
	t.Parallel()
	_, identity := newGatewayIdentity()
	home, invite := Home(t.TempDir()), fakeGateway(t, identity, welcome)
	must(home.Join(t.Context(), invite, sameTerms))
	first := must(home.membership()).Proof
	invite.Secret = pki.NewSecret()
	must(home.Join(t.Context(), invite, sameTerms))
	if now := must(home.membership()); first == nil || !bytes.Equal(now.Proof.GetId(), first.GetId()) || now.Invitation != nil {
		t.Errorf("it had the proof %v, and now has %v", first, now.Proof)
	}

	// The pool had forgotten the machine, so this invitation has enrolled it afresh.
	must(0, home.editMembership(func(m *membership) { m.Invitation = invite.Secret }))
	must(0, home.noteEnrolled("alice", &wire.Welcome{Owner: "library"}))
	if bytes.Equal(must(home.membership()).Proof.GetId(), first.GetId()) {
		t.Error("it keeps the proof of its former owner's invitation")
	}
}

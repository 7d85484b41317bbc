package peer

import (
	"log/slog"
	"slices"
	"strings"
	"testing"
)

func TestOnlyALeaderTakesAnAddressAway(t *testing.T) {
	dir := t.TempDir()
	open := func() *Directory { return OpenDirectory("keys", []string{"c1"}, slog.New(slog.DiscardHandler), dir) }
	d := open()
	for _, addresses := range [][]string{{"c1", "c2"}, {"c4", "c5"}} {
		if err := d.HearLeader(addresses, Origin{}); err != nil {
			t.Fatal(err)
		}
	}
	d = open()
	d.HearFollower([]string{"c1", "c3"})
	if got := d.Addresses(); !slices.Equal(got, []string{"c1", "c3", "c4", "c5"}) {
		t.Errorf("got %v", got)
	}
}

func TestASecondPoolAndOneThatWasReplacedAreRefused(t *testing.T) {
	dir := t.TempDir()
	for _, step := range []struct {
		origin  Origin
		refused bool
	}{
		{Origin{Founded: 20, Epoch: 20}, false},
		{Origin{Founded: 30, Epoch: 30}, true},
		{Origin{Founded: 10, Epoch: 10}, false}, // the first was the second pool
		{Origin{Founded: 20, Epoch: 20}, true},
		{Origin{Founded: 10, Epoch: 35}, false},
		{Origin{Founded: 10, Epoch: 10}, true}, // its hosts were down during that restore
		{Origin{Founded: 40, Epoch: 45}, false},
		{Origin{Founded: 10, Epoch: 35}, true},
		{Origin{Founded: 0, Epoch: 50}, false},
		{Origin{}, false}, // a leader that has yet to be upgraded
		{Origin{Founded: 0, Epoch: 45}, true},
		{Origin{Founded: 60, Epoch: 60}, true},
	} {
		if err := OpenDirectory("keys", nil, slog.New(slog.DiscardHandler), dir).HearLeader([]string{"c1"}, step.origin); (err != nil) != step.refused {
			t.Fatalf("%+v: %v", step.origin, err)
		}
	}
}

func TestAPresumedRestoreCountsOnlyIfItLeavesOutNoKnownCoordinator(t *testing.T) {
	dir := t.TempDir()
	open := func() *Directory {
		return OpenDirectory("keys", []string{"c1", "c3"}, slog.New(slog.DiscardHandler), dir)
	}
	if err := open().HearLeader([]string{"c1", "c2"}, Origin{Founded: 10, Epoch: 10}); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		coordinators      []string
		presumed, refused bool
	}{
		{[]string{"c3"}, true, true},
		{[]string{"c1", "c3"}, true, true},
		{[]string{"c1", "c2", "c3"}, true, false},
		{[]string{"c3"}, false, false},
	} {
		if err := open().Check(c.coordinators, Origin{Founded: 10, Epoch: 20, Presumed: c.presumed}); (err != nil) != c.refused {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestNotedAddressesCountOnlyForTheSamePoolAndUnlessTheSettingsNameOthers(t *testing.T) {
	dir := t.TempDir()
	open := func(keys string, configured ...string) *Directory {
		return OpenDirectory(keys, configured, slog.New(slog.DiscardHandler), dir)
	}
	if err := open("keys", "c1").HearLeader([]string{"c2", "c3"}, Origin{Founded: 10, Epoch: 10}); err != nil {
		t.Fatal(err)
	}
	for want, d := range map[string]*Directory{"c1 c2 c3": open("keys", "c1"), "c2 c3": open("keys", "c2"), "drill": open("keys", "drill"), "c1": open("others", "c1")} {
		if got := strings.Join(d.Addresses(), " "); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
	restored := Origin{Founded: 10, Epoch: 20, Presumed: true}
	if err := open("others", "c1").Check([]string{"c1"}, restored); err != nil {
		t.Errorf("by the note of another pool: %v", err)
	}
	if open("keys", "drill").Check([]string{"drill"}, restored) == nil {
		t.Error("it has forgotten whom a restore leaves out")
	}
}

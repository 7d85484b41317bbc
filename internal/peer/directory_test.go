package peer

import (
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"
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
		{Origin{20, 20}, false},
		{Origin{30, 30}, true},
		{Origin{10, 10}, false}, // the first was the second pool
		{Origin{20, 20}, true},
		{Origin{10, 35}, false},
		{Origin{10, 10}, true}, // its hosts were down during that restore
		{Origin{40, 45}, false},
		{Origin{10, 35}, true},
		{Origin{0, 50}, false},
		{Origin{}, false}, // a leader that has yet to be upgraded
		{Origin{0, 45}, true},
		{Origin{60, 60}, true},
	} {
		if err := OpenDirectory("keys", nil, slog.New(slog.DiscardHandler), dir).HearLeader([]string{"c1"}, step.origin); (err != nil) != step.refused {
			t.Fatalf("%+v: %v", step.origin, err)
		}
	}
}

func TestARestoredCopyOnOtherHostsTakesOnlyAVacantPool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := OpenDirectory("keys", nil, slog.New(slog.DiscardHandler))
		for range 10 {
			if err := d.HearLeader([]string{"c1", "c2"}, Origin{10, 10}); err != nil {
				t.Fatal(err)
			}
			if time.Sleep(vacancy / 2); d.HearLeader([]string{"c3"}, Origin{10, 20}) == nil {
				t.Fatal("a drill took the pool's place")
			}
		}
		time.Sleep(vacancy)
		if err := d.HearLeader([]string{"c3"}, Origin{10, 20}); err != nil {
			t.Error(err)
		}
	})
}

package peer

import (
	"log/slog"
	"slices"
	"testing"
)

func TestOnlyALeaderTakesAnAddressAway(t *testing.T) {
	dir := t.TempDir()
	open := func() *Directory { return OpenDirectory([]string{"c1"}, slog.New(slog.DiscardHandler), dir) }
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

func TestOnlyAYoungerPoolThatNobodyHasAdoptedIsRefused(t *testing.T) {
	dir := t.TempDir()
	for _, step := range []struct {
		origin  Origin
		refused bool
	}{
		{Origin{Founded: 20}, false},
		{Origin{Founded: 30}, true},
		{Origin{Founded: 10}, false}, // the first was the second pool
		{Origin{Founded: 20}, true},
		{Origin{Founded: 10, Adopted: true}, false},
		{Origin{Founded: 10}, false}, // that restore is undone
		{Origin{Founded: 40, Adopted: true}, false},
		{Origin{}, false},
		{Origin{Founded: 5}, true},
	} {
		if err := OpenDirectory(nil, slog.New(slog.DiscardHandler), dir).HearLeader([]string{"c1"}, step.origin); (err != nil) != step.refused {
			t.Fatalf("%+v: %v", step.origin, err)
		}
	}
}

package peer

import (
	"log/slog"
	"slices"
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

func TestARestoredCopyOnOtherHostsCountsOnlyOnceTheSettingsHaveChanged(t *testing.T) {
	dir, drill := t.TempDir(), []string{"c3"}
	open := func(configured ...string) *Directory {
		d := OpenDirectory("keys", configured, slog.New(slog.DiscardHandler), dir)
		d.HearAt("c3", drill)
		for _, address := range []string{"c1", "c2"} {
			d.HearAt(address, nil)
		}
		return d
	}
	d := open("c1", "c2", "c3")
	if err := d.HearLeader([]string{"c1", "c2"}, Origin{10, 10}); err != nil {
		t.Fatal(err)
	}
	if d.HearLeader(drill, Origin{10, 20}) == nil || open("c3", "c2", "c1").HearLeader(drill, Origin{10, 20}) == nil {
		t.Fatal("a drill took the place of a pool that is down")
	}
	if err := open("c1", "c2", "c3").Check([]string{"c2", "c3"}, Origin{10, 20}); err != nil {
		t.Errorf("a restore on one of the pool's hosts: %v", err)
	}
	if err := open("c3").HearLeader(drill, Origin{10, 20}); err != nil {
		t.Error(err)
	}
}

func TestANewNodeFollowsARestoredPoolOnlyIfNoOtherAnswers(t *testing.T) {
	d := OpenDirectory("keys", []string{"c1", "c2", "c3"}, slog.New(slog.DiscardHandler))
	drill := []string{"c3"}
	for i, step := range []struct {
		at      string
		answer  []string
		follows bool
	}{
		{"c1", nil, false},
		{"c2", nil, true}, // but c3 has not been heard so far
		{"c3", drill, false},
		{"c1", nil, false},
		{"c2", []string{"c1", "c2"}, false},
		{"c1", nil, false},
		{"c2", nil, true},
	} {
		d.HearAt(step.at, step.answer)
		if err := d.Check(drill, Origin{10, 20}); (err == nil) != step.follows {
			t.Fatalf("step %d: %v", i, err)
		}
	}
}

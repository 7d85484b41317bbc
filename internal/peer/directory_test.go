package peer

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidepool-compute/tidepool/internal/timeline"
)

func TestOnlyALeaderTakesAnAddressAway(t *testing.T) {
	dir := t.TempDir()
	open := func() *Directory { return OpenDirectory("keys", []string{"c1"}, slog.New(slog.DiscardHandler), dir) }
	d := open()
	for _, addresses := range [][]string{{"c1", "c2"}, {"c4", "c5"}} {
		if err := d.HearLeader(addresses, timeline.Timeline{}); err != nil {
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
	const generation = 1 << 32
	dir := t.TempDir()
	for _, step := range []struct {
		first, epoch uint64
		want         error
	}{
		{20, 20, nil},
		{30, 30, errSecondPool},
		{10, 10, errSecondPool},
		{20, 35, nil},             // release 0.5.0 has restored it
		{20, 20, errReplacedPool}, // its hosts were down during that restore
		{40, 45, nil},
		{20, 35, errReplacedPool},
		{0, 50, nil},
		{0, 45, errReplacedPool},
		{60, 60, errSecondPool},
		{0, generation + 7, nil},
		{0, 70, errReplacedPool},
		{0, generation + 7 + 65, errReplacedPool}, // another restore of the same backup
		{0, generation + 6, errReplacedPool},
		{0, generation + 7, nil},
		{0, generation + 8, nil}, // a leader of release 0.5.0 has counted up
		{0, generation + 7, errReplacedPool},
		{0, 2*generation + 1, nil},
	} {
		d := OpenDirectory("keys", nil, slog.New(slog.DiscardHandler), dir)
		if err := d.HearLeader([]string{"c1"}, timeline.Timeline{First: step.first, Epoch: step.epoch}); !errors.Is(err, step.want) {
			t.Fatalf("%+v: %v", step, err)
		}
	}
}

func TestTheNoteOfRelease050NamesTheTimeline(t *testing.T) {
	for note, want := range map[string]uint64{"keys 20 0 0badf00d": 20, "keys 20 35 0badf00d a-receipt": 35, "others 20 35 0badf00d": 0} {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, "founded.v1"), []byte(note), 0o600); err != nil {
			t.Fatal(err)
		}
		if got := OpenDirectory("keys", nil, slog.New(slog.DiscardHandler), dir).Memory().Epoch; got != want {
			t.Errorf("%q gives epoch %d", note, got)
		}
	}
}

func TestNotedAddressesCountOnlyForTheSamePoolAndUnlessTheSettingsNameOthers(t *testing.T) {
	dir := t.TempDir()
	open := func(keys string, configured ...string) *Directory {
		return OpenDirectory(keys, configured, slog.New(slog.DiscardHandler), dir)
	}
	if err := open("keys", "c1").HearLeader([]string{"c2", "c3"}, timeline.Timeline{First: 10, Epoch: 10}); err != nil {
		t.Fatal(err)
	}
	for want, d := range map[string]*Directory{"c1 c2 c3": open("keys", "c1"), "c2 c3": open("keys", "c2"), "drill": open("keys", "drill"), "c1": open("others", "c1")} {
		if got := strings.Join(d.Addresses(), " "); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
	if got := open("keys", "drill").Memory(); !slices.Equal(got.Coordinators, []string{"c2", "c3"}) {
		t.Errorf("it has forgotten whom a restore leaves out: %+v", got)
	}
}

func TestAWitnessWaitsForASlowLeaderToLookAtItsReceipt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := OpenDirectory("keys", nil, slog.New(slog.DiscardHandler))
		d.receipts = []string{"receipt"}
		client := NewClient(nil)
		client.Transport = silentLeader{}
		link, stop := context.WithTimeout(t.Context(), time.Minute)
		defer stop()
		if d.Show(link, client, "leader"); link.Err() == nil {
			t.Error("it would follow a leader that has not looked")
		}
	})
}

type silentLeader struct{}

func (silentLeader) RoundTrip(r *http.Request) (*http.Response, error) {
	<-r.Context().Done()
	return nil, r.Context().Err()
}

func TestAListFromUnderOtherKeysNeverPassesForThisPools(t *testing.T) {
	settings, data := t.TempDir(), t.TempDir()
	follow := func(keys string, dirs ...string) *Directory {
		d := OpenDirectory(keys, nil, slog.New(slog.DiscardHandler), dirs...)
		if err := d.HearLeader([]string{"c1"}, timeline.Timeline{Epoch: 7, First: 7}); err != nil {
			t.Fatal(err)
		}
		return d
	}
	follow("old", settings).save(revocationsFile, []string{"digest", "theirs"})
	follow("new", settings)
	if held := follow("new", settings).revocations; len(held) > 0 {
		t.Errorf("after a restart it holds %v", held)
	}

	follow("old", settings).save(revocationsFile, []string{"digest", "theirs"})
	follow("new", data).save(revocationsFile, []string{"digest", "ours"})
	follow("new", settings, data)
	if held := follow("new", settings, data).revocations; !slices.Equal(held, []Revocations{{"digest", "ours"}}) {
		t.Errorf("with its own list in one folder, it holds %v", held)
	}
}

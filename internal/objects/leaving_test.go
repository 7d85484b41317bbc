package objects

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
)

func TestWhichObjectsALeaverWouldStrand(t *testing.T) {
	name := NameOf(1, []byte("depths"))
	// A disk has the object (y), lacks it (n), lacks it and is full (f), or is silent (?). A silent leaver's may be given up (x).
	disks := map[rune]Holding{
		'y': {Held: []Name{name}}, 'n': {Space: Space{8 << 30, 8 << 30}}, 'f': {Space: Space{8 << 30, 1 << 30}}, '?': {MayHoldAny: true}, 'x': {},
	}
	for pool, stranded := range map[string]bool{
		"y yy": false, "y yyn": false, "? yyf": false, "n nn": false, "x nn": false, "x yf": false, "x yyff": false, "n yf": false,
		"? nn": true, "? yf": true, "? yyff": true, "x yn": true,
		"y nn": true, "y yn": true, "y yf": true, "? yn": true, "? y?": true, "n ynn": true, "? yff": true, "? yyfn": true,
		"x y?": true, "x yff": true, "x yyfn": true,
	} {
		var all []Holding
		for _, letter := range strings.ReplaceAll(pool, " ", "") {
			all = append(all, disks[letter])
		}
		if got := len(Stranded([]Name{name}, all[0], all[1:])) > 0; got != stranded {
			t.Errorf("the leaver and the rest are %q: stranded is %v", pool, got)
		}
	}
}

// leftOut returns three holders, of which the last has been left out of an object's put, and cannot fetch it.
func leftOut(t *testing.T) (leader, leaver, late *holder) {
	holders, data := startHolders(t, 3, nil), []byte("depths")
	holders[2].disk.full.Store(true)
	if err := holders[0].Put(t.Context(), NameOf(1, data), data); err != nil {
		t.Fatal(err)
	}
	follow(holders, Change{Added: []Name{NameOf(1, data)}})
	return holders[0], holders[1], holders[2]
}

func TestNoCoordinatorLeavesAnObjectOnAMinority(t *testing.T) {
	tier.Long(t)
	for _, up := range []bool{true, false} {
		leader, leaver, late := leftOut(t)
		leaver.down.Store(!up)
		late.down.Store(!up) // or else its being full would let a dead leaver go
		if err := leader.CheckLeaving(t.Context(), Leaver{Name: leaver.Name, Up: up}); !errors.Is(err, ErrNeeded) {
			t.Fatalf("up %v: only one of the other two has the object: %v", up, err)
		}
		late.disk.full.Store(false)
		late.down.Store(false)
		eventually(t, "the leaver was no longer needed", func() bool { return leader.CheckLeaving(t.Context(), Leaver{Name: leaver.Name, Up: up}) == nil })
	}
}

func TestAFullDiskKeepsADeadCoordinatorInThePoolUntilItsLossIsAccepted(t *testing.T) {
	leader, leaver, _ := leftOut(t)
	leaver.down.Store(true)
	if err := leader.CheckLeaving(t.Context(), Leaver{Name: leaver.Name}); !errors.Is(err, ErrNeeded) || !strings.Contains(err.Error(), "--accept-loss") {
		t.Fatalf("one copy would be left: %v", err)
	}
	if err := leader.CheckLeaving(t.Context(), Leaver{Name: leaver.Name, AcceptLoss: true}); err != nil {
		t.Fatal(err)
	}
}

func TestADeadCoordinatorWaitsForWhatTheBucketLacks(t *testing.T) {
	refusing := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) }))
	t.Cleanup(refusing.Close)
	holders, data := startHolders(t, 3, &BucketConfig{URL: refusing.URL + "/floods", AccessKey: "a", SecretKey: "s"}), []byte("depths")
	name := NameOf(1, data)
	follow(holders, Change{Added: []Name{name}})
	holders[1].down.Store(true)
	for i, want := range []error{ErrNeeded, nil} {
		if err := holders[2*i].Folder.Write(t.Context(), name, data); err != nil {
			t.Fatal(err)
		}
		if err := holders[0].CheckLeaving(t.Context(), Leaver{Name: holders[1].Name, Up: false}); !errors.Is(err, want) {
			t.Errorf("it is on %d of the two disks that stay: %v", i+1, err)
		}
	}
}

func TestALeaverIsKeptForACopyThatHasGoneFromAnothersDiskUnseen(t *testing.T) {
	holders := startHolders(t, 2, nil)
	stayer, leaver, name := holders[0], holders[1], keepEverywhere(t, holders, []byte("depths"))
	if err := stayer.Folder.Delete(t.Context(), name); err != nil {
		t.Fatal(err)
	}
	if err := stayer.CheckLeaving(t.Context(), Leaver{Name: leaver.Name, Up: true}); err == nil && !stayer.has(name) {
		t.Error("the last copy may leave")
	}
}

func TestTheLastSoundCopyDoesNotLeaveWithTheLastButOneCoordinator(t *testing.T) {
	for stays := range 2 {
		holders := startHolders(t, 2, nil)
		leader, stayer, leaver, name := holders[0], holders[stays], holders[1-stays], keepEverywhere(t, holders, []byte("depths"))
		if err := os.WriteFile(stayer.Folder.path(name), []byte("deaths"), 0o600); err != nil {
			t.Fatal(err)
		}
		eventually(t, "the other may leave", func() bool { return leader.CheckLeaving(t.Context(), Leaver{Name: leaver.Name, Up: true}) == nil })
		if kept := must(os.ReadFile(stayer.Folder.path(name))); string(kept) != "depths" {
			t.Errorf("%s is left alone with %q", stayer.Name, kept)
		}
	}
}

func TestTheLastSoundCopyDoesNotLeaveThoughSeveralCoordinatorsStay(t *testing.T) {
	holders := startHolders(t, 3, nil)
	stayers, name := holders[:2], keepEverywhere(t, holders, []byte("depths"))
	for _, h := range stayers {
		must(0, os.WriteFile(h.Folder.path(name), []byte("deaths"), 0o600))
	}
	eventually(t, "the third may leave", func() bool {
		return stayers[0].CheckLeaving(t.Context(), Leaver{Name: holders[2].Name, Up: true}) == nil
	})
	for _, h := range stayers {
		if kept := must(os.ReadFile(h.Folder.path(name))); string(kept) != "depths" {
			t.Errorf("%s is left with %q", h.Name, kept)
		}
	}
}

func TestARemovalDoesNotRestOnTheReadingForAnother(t *testing.T) {
	holders := startHolders(t, 3, nil)
	name := keepEverywhere(t, holders, []byte("depths"))
	awaitConsent := func(leaver string) {
		eventually(t, leaver+" may leave", func() bool { return holders[0].CheckLeaving(t.Context(), Leaver{Name: leaver, Up: true}) == nil })
	}
	awaitConsent(holders[1].Name)
	must(0, os.WriteFile(holders[0].Folder.path(name), []byte("deaths"), 0o600))
	awaitConsent(holders[2].Name)
	if kept := must(os.ReadFile(holders[0].Folder.path(name))); string(kept) != "depths" {
		t.Errorf("%q has counted as a copy", kept)
	}
}

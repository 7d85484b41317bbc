package objects

import (
	"bytes"
	"testing"
)

func TestABackupHasTheObjectsThatOnlyOthersHeld(t *testing.T) {
	holders, data := startHolders(t, 3, nil), []byte("depths")
	leader, name, later := holders[0], NameOf(1, data), NameOf(100, data)
	leader.disk.full.Store(true)
	for _, name := range []Name{name, later} {
		if err := leader.Put(t.Context(), name, data); err != nil {
			t.Fatal(err)
		}
	}
	follow(holders, Change{Added: []Name{name}})
	release := leader.PinOnOthers(t.Context())
	follow(holders, Change{Dropped: []Name{name}, Floor: later.Stamp + 1})
	eventually(t, "the others deleted the later one", func() bool { return !holders[1].has(later) && !holders[2].has(later) })
	var archive bytes.Buffer
	if err := leader.WriteArchive(t.Context(), &archive, []Name{name}); err != nil || !bytes.Contains(archive.Bytes(), data) {
		t.Errorf("the archive is %q: %v", &archive, err)
	}
	release()
	eventually(t, "they deleted both", func() bool { return !holders[1].has(name) && !holders[2].has(name) })
}

func TestABackupCallsOnlyWantedObjectsLost(t *testing.T) {
	holders, name := startHolders(t, 3, nil), NameOf(1, []byte("depths"))
	var archive bytes.Buffer
	follow(holders, Change{Added: []Name{name}})
	if err := holders[0].WriteArchive(t.Context(), &archive, []Name{name}); err != nil || !bytes.Contains(archive.Bytes(), []byte("lacks 1 lost")) {
		t.Errorf("the archive is %q: %v", &archive, err)
	}
	follow(holders, Change{Dropped: []Name{name}, Floor: 2})
	if err := holders[0].WriteArchive(t.Context(), &archive, []Name{name}); err == nil {
		t.Error("a backup went on without an object that was deleted under it")
	}
}

func TestACoordinatorThatLagsReportsNoDeadObjectAsLost(t *testing.T) {
	holders, name := startHolders(t, 3, nil), NameOf(1, []byte("merged long ago"))
	lagging := holders[2]
	follow(holders[2:], Change{Added: []Name{name}})
	eventually(t, "it had asked the others", func() bool { return lagging.Inventory.IsLost(name) })
	if report := lagging.Report(); report.Lost > 0 {
		t.Errorf("it reports %+v", report)
	}
}

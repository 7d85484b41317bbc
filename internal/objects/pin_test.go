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
	pinned, release := leader.PinOnOthers(t.Context())
	follow(holders, Change{Dropped: []Name{name}, Floor: later.Stamp + 1})
	eventually(t, "the others deleted the later one", func() bool { return !holders[1].has(later) && !holders[2].has(later) })
	var archive bytes.Buffer
	if err := leader.WriteArchive(t.Context(), &archive, []Name{name}, nil, pinned, 0); err != nil || !bytes.Contains(archive.Bytes(), data) {
		t.Errorf("the archive is %q: %v", &archive, err)
	}
	if !pinned() {
		t.Error("the pins are said to be broken")
	}
	if release(); pinned() {
		t.Error("the pins are said to hold")
	}
	eventually(t, "they deleted both", func() bool { return !holders[1].has(name) && !holders[2].has(name) })
}

func TestABackupPinsTheDisksThatHaveYetToMoveToTheBucket(t *testing.T) {
	holders, data := startHoldersOf(t, startMockBucket(t).config("pool"), nil, nil), []byte("depths")
	leader, name, later := holders[0], NameOf(1, data), NameOf(100, data)
	follow(holders[1:], Change{Added: []Name{name}})
	for _, name := range []Name{name, later} {
		must(0, holders[1].Put(t.Context(), name, data))
	}
	leader.Inventory.Follow(Change{Floor: 2})
	pinned, release := leader.PinOnOthers(t.Context())
	defer release()
	follow(holders, Change{Dropped: []Name{name}, Floor: later.Stamp + 1})
	eventually(t, "the others deleted the later one", func() bool { return !holders[1].has(later) && !holders[2].has(later) })
	if !holders[1].has(name) || !pinned() {
		t.Error("what only the disks had is gone")
	}
}

func TestABackupCallsOnlyWantedObjectsLost(t *testing.T) {
	holders, name := startHolders(t, 3, nil), NameOf(1, []byte("depths"))
	var archive bytes.Buffer
	broken := func() bool { return false }
	follow(holders, Change{Added: []Name{name}})
	if err := holders[0].WriteArchive(t.Context(), &archive, []Name{name}, nil, broken, 0); err != nil || !bytes.Contains(archive.Bytes(), []byte("lacks 1 lost")) {
		t.Errorf("the archive is %q: %v", &archive, err)
	}
	follow(holders, Change{Dropped: []Name{name}, Floor: 2})
	if err := holders[0].WriteArchive(t.Context(), &archive, []Name{name}, []Name{name}, broken, 0); err == nil {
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

func TestABackupIsWholeWithoutALostValueThatWillBeMadeAgain(t *testing.T) {
	holders, names := startHolders(t, 3, nil), []Name{NameOf(1, []byte("a running job's"))}
	pinned, release := holders[0].PinOnOthers(t.Context())
	defer release()
	// The job may notice the loss during the backup, and drop the value.
	for _, change := range []Change{{Added: names}, {Dropped: names, Floor: 2}} {
		follow(holders, change)
		var archive bytes.Buffer
		if err := holders[0].WriteArchive(t.Context(), &archive, names, names, pinned, 0); err != nil || archive.String() != heading(filler)+"\n" {
			t.Errorf("the archive is %q: %v", &archive, err)
		}
	}
}

func TestACoordinatorThatRestartsKeepsWhatABackupHasPinned(t *testing.T) {
	holders, data := startHolders(t, 3, nil), []byte("depths")
	follower, name, later := holders[1], NameOf(1, data), NameOf(100, data)
	for _, name := range []Name{name, later} {
		must(0, follower.Folder.Write(t.Context(), name, data))
	}
	_, release := holders[0].PinOnOthers(t.Context())
	restarted := follower.restarted(t, Change{Floor: later.Stamp + 1}, false)
	eventually(t, "it deleted the later one", func() bool { return !follower.has(later) })
	if restarted.deleteDead(t.Context()); !follower.has(name) {
		t.Error("it has deleted what the backup needs")
	}
	release()
	eventually(t, "it deleted both", func() bool { return !follower.has(name) })
}

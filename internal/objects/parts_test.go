package objects

import (
	"context"
	"reflect"
	"testing"
	"testing/synctest"
	"time"
)

func TestASparedCoordinatorIsSentAnObjectOnlyIfAnotherFails(t *testing.T) {
	holders, data := startHolders(t, 3, nil), []byte("depths")
	leader := holders[0]
	for stamp, fails := range []bool{false, true} {
		name := NameOf(uint64(stamp), data)
		holders[2].down.Store(fails)
		spared, err := leader.PutSparing(t.Context(), name, data, leader.Name)
		if err != nil || spared == leader.has(name) || fails && spared || !holders[1].has(name) {
			t.Errorf("another fails: %v; spared: %v; error: %v", fails, spared, err)
		}
	}
}

func TestASparedCoordinatorMissesNothingAndStillReads(t *testing.T) {
	holders, data := startHolders(t, 3, nil), []byte("depths")
	leader, name := holders[0], NameOf(1, data)
	for _, h := range holders[1:] {
		if err := h.keep(t.Context(), name, data); err != nil {
			t.Fatal(err)
		}
	}
	follow(holders[1:], Change{Added: []Name{name}})
	follow(holders[:1], Change{Added: []Name{name}, Spared: []Name{name}})
	parts := []Part{{name, Range{1, 2}}, {NameOf(2, data), Range{0, 1}}, {name, Range{5, 2}}, {name, Range{5, 1}}}
	if got := leader.ReadParts(t.Context(), parts); !reflect.DeepEqual(got, [][]byte{[]byte("ep"), nil, nil, []byte("s")}) {
		t.Errorf("it read %q", got)
	}
	if leader.Inventory.Counts().Missing > 0 || leader.has(name) {
		t.Error("it wants the object")
	}
	eventually(t, "another could leave", func() bool { return leader.CheckLeaving(t.Context(), Leaver{Name: holders[1].Name, Up: true}) == nil })
	if !leader.has(name) {
		t.Error("one of two coordinators is left with the only copy")
	}
}

type offsetShelf struct{ Shelf }

func (offsetShelf) Read(_ context.Context, _ Name, part Range) ([]byte, error) {
	time.Sleep(200 * time.Millisecond)
	return []byte{byte(part.Offset)}, nil
}

func TestPartsInADistantBucketAreReadSideBySide(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, name := &Store{home: offsetShelf{}}, Name{Size: 1500}
		s.Bucket, s.Inventory = new(Bucket), NewInventory()
		s.Inventory.SetHeld(true, name)
		var parts []Part
		var want [][]byte
		for offset := range name.Size {
			parts, want = append(parts, Part{Name: name, Range: Range{Offset: offset, Length: 1}}), append(want, []byte{byte(offset)})
		}
		began := time.Now()
		if got := s.readOwnParts(t.Context(), parts); !reflect.DeepEqual(got, want) || time.Since(began) > 30*time.Second {
			t.Errorf("the parts are wrong, or took %v, for which no client waits", time.Since(began))
		}
	})
}

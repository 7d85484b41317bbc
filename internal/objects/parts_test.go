package objects

import (
	"reflect"
	"testing"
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

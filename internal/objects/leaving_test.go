package objects

import (
	"errors"
	"testing"
)

func TestNoCoordinatorLeavesAnObjectOnAMinority(t *testing.T) {
	for _, up := range []bool{true, false} {
		holders, data := startHolders(t, 3, nil), []byte("depths")
		leader, leaver, late, name := holders[0], holders[1], holders[2], NameOf(1, data)
		late.disk.full.Store(true)
		if err := leader.Put(t.Context(), name, data); err != nil {
			t.Fatal(err)
		}
		follow(holders, Change{Added: []Name{name}})
		leaver.down.Store(!up)
		if err := leader.CheckLeaving(t.Context(), leaver.Name, up); !errors.Is(err, ErrNeeded) {
			t.Fatalf("up %v: only one of the other two has the object: %v", up, err)
		}
		late.disk.full.Store(false)
		eventually(t, "the leaver was no longer needed", func() bool { return leader.CheckLeaving(t.Context(), leaver.Name, up) == nil })
	}
}

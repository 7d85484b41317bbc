package objects

import (
	"errors"
	"testing"
)

func TestASlowCoordinatorIsSentFewObjectsAtOnce(t *testing.T) {
	holders, data := startHolders(t, 3, nil), []byte("depths")
	slow := holders[2]
	slow.slow.Lock()
	defer slow.slow.Unlock()
	for stamp := range uint64(4 * copiesAtOnce) {
		if err := holders[0].Put(t.Context(), NameOf(stamp, data), data); err != nil {
			t.Fatal(err)
		}
	}
	if puts := slow.puts.Load(); puts > copiesAtOnce {
		t.Errorf("it has %d under way", puts)
	}
}

func TestACoordinatorThatLagsKeepsHalfItsRoom(t *testing.T) {
	holders, data := startHolders(t, 2, nil), make([]byte, 1000)
	leader, lagging := holders[0], holders[1]
	const room = 10_000
	lagging.disk.room.Store(&sizedRoom{room, lagging.Inventory})
	var err error
	var stamp uint64
	for ; err == nil; stamp++ {
		err = leader.Put(t.Context(), NameOf(stamp, data), data)
	}
	if held := lagging.Report().HeldBytes; !errors.Is(err, ErrFull) || held > room/2+1000 {
		t.Fatalf("it took %d bytes of which its ledger knows nothing, and then: %v", held, err)
	}
	follow(holders, Change{Floor: stamp})
	eventually(t, "it took objects again", func() bool { return leader.Put(t.Context(), NameOf(stamp, data), data) == nil })
}

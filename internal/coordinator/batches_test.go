package coordinator

import (
	"bytes"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// A batchRig is a job of small values, of which all but the first are batched.
type batchRig struct{ *mapsRig }

const batchColumns = 100

func newBatchRig(t *testing.T, shards uint64) batchRig {
	m := &mapsRig{rig: newRig(t, shards, batchColumns), shelf: map[objects.Name][]byte{}, inventory: objects.NewInventory(), diskBytes: 1 << 40}
	m.core.config.Objects, m.core.config.Inventory, m.core.config.Batching = m, m.inventory, Batching{AfterBytes: 1}
	m.job().Order().MaxBlock = 1
	m.join(1, 2, 3, 4, 5, 6)
	return batchRig{m}
}

// runUntil has every shard write its own number.
func (b batchRig) runUntil(what string, holds func() bool) {
	b.Helper()
	b.until(what, func() bool {
		for session := uint64(1); session <= 6; session++ {
			for _, lease := range b.inbox(session).Leases {
				answer := b.answer(lease, float64(lease.Block.Start))
				b.send(&wire.Event{Session: session, Answers: []*wire.Answer{b.keys[session].Sign(b.job().ContractHash(), answer)}})
			}
		}
		return holds()
	})
}

func (b batchRig) wantSealedRight() {
	b.Helper()
	b.reload()
	b.runUntil("the job ended", func() bool { return !b.job().Running() })
	shards := b.job().Contract().Shards
	want := b.answer(&wire.Lease{Block: &wire.Block{}}, float64(shards*(shards-1)/2)).Hash
	if !bytes.Equal(b.job().Result().GetRoot(), want) {
		b.Fatalf("the job is %v", b.job().Snapshot())
	}
	b.reload()
}

func (b batchRig) loggedValues() (count int) {
	prefix := ledger.ValueKey(b.job().ValueSerial(), 0, contract.Hash{})[:1]
	_ = b.store.Scan(prefix, func(_, _ []byte) error { count++; return nil })
	return count
}

func (b batchRig) accepted(shards uint64) func() bool {
	return func() bool { return b.job().Accepted() >= shards }
}

func TestBatchedValuesStayOutOfTheLogAndGoWithTheirJob(t *testing.T) {
	t.Parallel()
	b := newBatchRig(t, 200)
	if b.runUntil("most were accepted", b.accepted(150)); b.loggedValues() > 12 || len(b.shelf) == 0 {
		t.Errorf("%d values are in the log, and there are %d batches", b.loggedValues(), len(b.shelf))
	}
	b.wantSealedRight()
	if b.pass(4 * floorInterval); len(b.shelf) > 0 || b.damage != nil {
		t.Errorf("%d batches are left, and the damage is %v", len(b.shelf), b.damage)
	}
}

func TestValuesGoThroughTheLogWhileNoBatchCanBePut(t *testing.T) {
	t.Parallel()
	b := newBatchRig(t, 50)
	b.failPuts = objects.ErrFull
	b.wantSealedRight()
}

func TestValuesThatAreWorthAFileStayOutOfTheLogWhileRoomIsShort(t *testing.T) {
	t.Parallel()
	for name, shorten := range map[string]func(*mapsRig){
		"no batch fits":  func(m *mapsRig) { m.failPuts = objects.ErrFull },
		"room is scarce": func(m *mapsRig) { m.diskBytes = 3 * m.job().StoredBytes() },
	} {
		b := batchRig{newMapsRig(t, 100, 1, 2, 3)}
		b.inline, b.core.config.Batching, b.job().Order().MaxBlock = true, Batching{AfterBytes: 1}, 1
		b.until("some were accepted", b.accepted(20))
		shorten(b.mapsRig)
		b.delays = func(*wire.Lease) bool { return true }
		b.pass(2 * roomInterval)
		before, runs := b.loggedValues(), b.job().Runs()
		b.delays = holdBack(100)
		if b.until("more were run", func() bool { return b.job().Runs() > runs+12 }); b.loggedValues() > before {
			t.Errorf("%s: %d more values are in the log", name, b.loggedValues()-before)
		}
		b.failPuts, b.diskBytes = nil, 1<<40
		b.mapsRig.wantSealedRight()
	}
}

func TestAJobWhoseSmallValuesWillFitIsNotShortOfRoom(t *testing.T) {
	t.Parallel()
	for shards, bulky := range map[uint64]bool{200: false, 2000: true} {
		b := newBatchRig(t, shards)
		b.diskBytes = 240 * batchColumns * contract.ValueBytes * 8 / 7
		b.runUntil("most of the room was used", b.accepted(160))
		if b.pass(time.Second); b.job().Bulky() != bulky {
			t.Errorf("a job of %d shards merges its values: %v", shards, b.job().Bulky())
		}
	}
}

func TestLostBatchesAreRunAgain(t *testing.T) {
	t.Parallel()
	b := newBatchRig(t, 100)
	b.runUntil("some were accepted", b.accepted(10))
	b.runUntil("one was lost", func() bool {
		clear(b.shelf)
		return b.damage != nil
	})
	b.wantSealedRight()
}

func TestAJobThatIsCutShortTakesOverTheBatches(t *testing.T) {
	t.Parallel()
	b := newBatchRig(t, 200)
	b.runUntil("some were settled", func() bool { return b.job().SettledPrefix() >= 64 })
	b.do(&schema.Command{Op: &schema.Command_Stop{Stop: &schema.Stop{Job: testJob, NewId: testJob + 1, Shards: 64}}})
	b.wantSealedRight()
	if b.pass(4 * floorInterval); len(b.shelf) > 0 || b.damage != nil {
		t.Errorf("%d batches are left, and the damage is %v", len(b.shelf), b.damage)
	}
}

func TestInABusyPoolABatchWaitsUntilItIsWorthAFile(t *testing.T) {
	t.Parallel()
	const shards, least = 600, 24 * batchColumns * contract.ValueBytes
	for busyBytes, wantBatched := range map[int]bool{1: true, 1 << 30: false} {
		b := newBatchRig(t, shards)
		b.core.config.Batching = Batching{AfterBytes: 1, LeastBytes: least, BusyBytes: busyBytes}
		b.runUntil("most were accepted", b.accepted(shards-50))
		if logged := b.loggedValues(); logged < shards/10 != wantBatched || logged > shards/2 == wantBatched {
			t.Errorf("if the pool is busy from %d bytes a second, %d values are in the log", busyBytes, logged)
		}
		b.wantSealedRight()
	}
}

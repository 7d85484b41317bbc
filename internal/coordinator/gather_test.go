package coordinator

import (
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/reduce"
)

// flooded returns a job of single shards, whose leader takes the inflow of values to be fast.
func flooded(t *testing.T, shards uint64, delays func(*wire.Lease) bool) *mapsRig {
	m := newMapsRig(t, shards)
	m.job().Order().MaxBlock = 1
	m.add(1, 2, 3, 4)
	m.delays = func(lease *wire.Lease) bool {
		m.core.reign.uploads.inflow = inflow{since: m.now, fast: true}
		return delays(lease)
	}
	return m
}

func TestValuesThatComeFastAreStoredInGroups(t *testing.T) {
	t.Parallel()
	const shards, from = 2048, 1850 // by then the export needs only subtrees of four, and the first shards are merged into those
	m := flooded(t, shards, holdBack(shards))
	m.until("the first shards were accepted", func() bool { return m.job().Accepted() >= from })
	before := m.puts
	if m.until("the rest were accepted", func() bool { return m.job().Accepted() == shards }); m.puts-before >= shards-from {
		t.Errorf("%d objects were put for %d shards", m.puts-before, shards-from)
	}
	m.wantSealedRight()
}

func TestASecondHolderDoesNotPartItsBlocksNeighbours(t *testing.T) {
	t.Parallel()
	const shards, group, late = 2048, 2000, 2003
	m := flooded(t, shards, holdBack(late))
	m.until("its neighbours were parked", func() bool { return m.job().Accepted() >= shards-4 })
	r := m.core.reign
	for _, u := range r.uploads.parked {
		if u.state == parked && u.vote.Start < late-1 && u.vote.Start >= group {
			first, second := *u, *u
			first.state, second.state = received, received
			r.uploads.all = append(r.uploads.all, &second, &first)
		}
	}
	if joined := r.gatherings(m.now); len(joined) != 1 || joined[0].span.Size() != 2 {
		t.Errorf("two neighbours make %d gatherings", len(joined))
	}
}

func TestOneWrongValueCostsItsNeighboursNoRun(t *testing.T) {
	t.Parallel()
	const shards, late, spoiled = 2048, 2000, 2001
	m := flooded(t, shards, holdBack(late))
	block := reduce.Block{Start: spoiled}
	m.until("its value was parked", func() bool { return m.job().Block(block).Promised() && m.job().Accepted() >= shards-4 })
	for _, held := range m.held {
		if value := held[wireBlock(testJob, block).Key()]; value != nil {
			value.packed = wire.Pack(m.valueOf(0, late, late+1))
		}
	}
	m.delays = func(lease *wire.Lease) bool {
		if start := lease.Block.Start; start != late && start != spoiled {
			t.Errorf("shard %d was leased again", start)
		}
		return false
	}
	m.wantSealedRight()
}

func TestTheInflowIsFastOnlyWhileValuesCome(t *testing.T) {
	var f inflow
	for second, fast := range []bool{false, true, true, false} {
		if f.values += fastInflow / 2; fast {
			f.values += fastInflow
		}
		if f.review(time.Duration(second+1)*time.Second, 0); f.fast != fast {
			t.Errorf("in second %d, fast is %v", second, f.fast)
		}
	}
}

func TestASilentHolderDoesNotLongHoldUpTheEndOfAJob(t *testing.T) {
	t.Parallel()
	const shards = 128
	m := newMapsRig(t, shards)
	m.job().Order().MaxBlock = 1
	m.add(1, 2, 3, 4)
	last := reduce.Block{Start: shards - 1}
	m.until("the last value was promised", func() bool { return m.job().Block(last).Promised() })
	for _, held := range m.held {
		delete(held, wireBlock(testJob, last).Key())
	}
	began := m.now
	if m.wantSealedRight(); m.now-began > promisePatience/2 {
		t.Errorf("that took %v", m.now-began)
	}
}

func TestAPromiseThatNoUploadStandsForIsWithdrawnLateInAReign(t *testing.T) {
	t.Parallel()
	const shards = 16
	m := newMapsRig(t, shards)
	m.job().Order().MaxBlock = 1
	m.pass(2 * promisePatience)
	m.add(1, 2, 3, 4)
	last := reduce.Block{Start: shards - 1}
	m.until("the last value was promised", func() bool { return m.job().Block(last).Promised() })
	for _, u := range m.core.reign.uploads.byVoter {
		u.counted = false // so that it ends as if it had brought its value, in a vote that the log then lost
		m.core.reign.endUpload(u)
	}
	m.wantSealedRight()
}

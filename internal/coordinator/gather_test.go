package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/reduce"
)

const floodedShards = 2048

// flooded returns a job of single shards, whose leader takes the inflow of values to be fast.
func flooded(t *testing.T, delays func(*wire.Lease) bool) *mapsRig {
	m := newMapsRig(t, floodedShards)
	m.job().Order().MaxBlock = 1
	m.add(1, 2, 3, 4)
	m.delays = func(lease *wire.Lease) bool {
		m.core.reign.fetching.inflow = inflow{since: m.now, groupLevel: leastGroupLevel}
		return delays(lease)
	}
	return m
}

func TestValuesThatComeFastAreStoredInGroups(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const shards, from = floodedShards, 1850 // by then the export needs only subtrees of four, and the first shards are merged into those
	m := flooded(t, holdBack(shards))
	m.until("the first shards were accepted", func() bool { return m.job().Accepted() >= from })
	before := m.puts
	if m.until("the rest were accepted", func() bool { return m.job().Accepted() == shards }); m.puts-before >= shards-from {
		t.Errorf("%d objects were put for %d shards", m.puts-before, shards-from)
	}
	m.wantSealedRight()
}

func TestASecondHolderDoesNotPartItsBlocksNeighbours(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const shards, late, parked = floodedShards, 2000, 2002
	m := flooded(t, holdBack(late))
	m.until("its neighbours were parked", func() bool { return m.job().Accepted() >= shards-4 })
	r := m.core.reign
	first := r.bestCopy(place{testJob, parked})
	spare := first.vote.CloneVT()
	spare.Worker = spare.Worker%4 + 1
	if r.hold(spare); len(r.held.copies[first.place()]) != 2 {
		t.Fatal("the block has no second holder")
	}
	if g := r.gatherAround(m.now, first); g.span.Size() != 2 || len(g.values) != 2 {
		t.Errorf("%d values are gathered for %v", len(g.values), g.span)
	}
}

func TestASlowHolderLeavesItsNeighboursTogether(t *testing.T) {
	values, r := make([]*heldValue, 8), new(reign)
	for i := range values {
		values[i] = &heldValue{vote: &schema.Vote{Start: uint64(i)}}
	}
	r.regather(reduce.Block{Level: 3}, values, 0)
	r.separate(values[5])
	for i, want := range []reduce.Block{{Level: 2}, 4: {Start: 4}, {Start: 5}, {Start: 6, Level: 1}} {
		if g := values[i].gathering; (i == 0 || i > 3) && (g.span != want || len(g.values) != int(want.Size())) {
			t.Errorf("value %d is one of %d in %v", i, len(g.values), g.span)
		}
	}
}

func TestAGatheringOutlastsOneMishapWhole(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const shards, late = floodedShards, 2000
	m := flooded(t, holdBack(late))
	m.until("its neighbours were parked", func() bool { return m.job().Accepted() >= shards-4 })
	var tries []int
	m.spoil = func(task *keeper.Task, outcomes []keeper.Outcome) {
		if sent := len(task.Plans[0].Sent); sent > 0 && !task.WordOnly {
			if tries = append(tries, sent); len(tries) <= 3 { // each pair of keepers has a try
				outcomes[0] = keeper.Failed(keeper.ErrNotShipped)[0].Outcome
			}
		}
	}
	m.delays = holdBack(shards)
	if m.wantSealedRight(); !slices.Equal(tries, []int{4, 4, 4, 4}) {
		t.Errorf("the keepers were sent %v values", tries)
	}
}

func TestOneWrongValueCostsItsNeighboursNoRun(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const shards, late, spoiled = floodedShards, 2000, 2001
	m := flooded(t, holdBack(late))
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

func TestGroupsGrowWithTheInflowAndEndWithIt(t *testing.T) {
	var f inflow
	for i, second := range []struct{ shards, level int }{{31, 0}, {32, 3}, {300, 4}, {100_000, 5}, {0, 0}} {
		f.shards = uint64(second.shards)
		if f.review(time.Duration(i+1) * time.Second); int(f.groupLevel) != second.level {
			t.Errorf("%d shards a second give groups of level %d", second.shards, f.groupLevel)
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
	m.core.reign.held, m.core.reign.fetching.due = newHoldings(), nil
	m.wantSealedRight()
}

func TestOnlyAJobThatIsFarFromItsEndWaitsForLargeGroups(t *testing.T) {
	const slots = 18_000
	for unsettled, want := range map[uint64]int{0: 8, 200_000: 8, 16 * slots: 16, 2_000_000: 32} {
		if got := 1 << patientLevel(unsettled, slots); got != want {
			t.Errorf("with %d shards left a group has %d, want %d", unsettled, got, want)
		}
	}
}

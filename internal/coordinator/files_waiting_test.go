package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/reduce"
)

// smallDisk holds the files of one shard.
const smallDisk = 3 << 20

func (f *filesRig) lendSmallDisks() {
	f.lentBytes = smallDisk
	for _, session := range f.sessions {
		f.send(&wire.Event{Session: session, Capacity: &wire.Capacity{Slots: 1, MemoryBytes: 1 << 30, DiskBytes: smallDisk, ContractVersion: wire.ContractVersion}})
	}
}

// withLargeBlocksOut returns once an agent has been given a certain block of several shards.
func withLargeBlocksOut(t *testing.T, which func(*ledger.Job, reduce.Block) bool) (*filesRig, *ledger.Job) {
	f, isOut := newFilesRig(t, 1, 1, 2, 3, 4), false
	j := f.submit(20_000, &schema.Order{})
	f.delays = func(lease *wire.Lease) bool {
		isOut = isOut || lease.Block.Level > 0 && which(j, poolSpan(lease.Block))
		return isOut
	}
	f.until("a large block was out", func() bool { return isOut })
	f.delays = func(*wire.Lease) bool { return false }
	return f, j
}

func TestBlocksAreCutToTheDisksThatAgentsLend(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	f, j := withLargeBlocksOut(t, func(*ledger.Job, reduce.Block) bool { return true })
	f.lendSmallDisks()
	f.wantEndedWithItsFiles(j)
}

func TestAJobThatWaitsForQuotaLeavesSmallDisksToOthers(t *testing.T) {
	f := newFilesRig(t, 1, 1, 2, 3)
	f.lendSmallDisks()
	f.setQuota(1 << 20)
	f.fileBytes = 100_000
	j := f.submit(100, &schema.Order{})
	f.pass(time.Minute)
	for session, held := range f.held {
		if len(held) > 0 || !j.Running() {
			t.Errorf("agent %d keeps %d cargoes of a job that is %v", session, len(held), j.State())
		}
	}
	f.setQuota(1 << 30)
	f.wantEndedWithItsFiles(j)
}

func TestAJobWhoseCratesTheDisksRefuseRunsNoMoreShards(t *testing.T) {
	f := newFilesRig(t, 1, 1, 2, 3)
	f.failPuts = objects.ErrFull
	j := f.submit(2000, &schema.Order{MaxBlock: 1})
	f.pass(time.Second)
	runs := j.Runs()
	if f.pass(time.Minute); j.Runs() > runs || runs > 1000 {
		t.Errorf("it went on from %d runs to %d", runs, j.Runs())
	}
	f.failPuts = nil
	f.wantEndedWithItsFiles(j)
}

func TestLostFilesAreMadeAgainThoughASumIsLostToo(t *testing.T) {
	f := newFilesRig(t, mapColumns, 1, 2, 3)
	j := f.submit(60, &schema.Order{})
	f.wantEndedWithItsFiles(j)
	sum := nameOf(j.KeptPieces()[59].Object)
	delete(f.shelf, sum)
	f.inventory.SetHeld(false, sum)
	f.inventory.SetLost(sum)
	f.awaitMender(j, 0)
	f.until("the files were back", func() bool { return f.core.ledger.MenderOf(j) == nil })
	f.wantEndedWithItsFiles(j)
	f.delete(j)
	f.wantNothingKept()
}

func TestAReaderOfLostFilesGetsNoLeaseUntilTheyAreBack(t *testing.T) {
	f := newFilesRig(t, 1, 1, 2, 3)
	source := f.submit(50, &schema.Order{})
	f.wantEndedWithItsFiles(source)
	f.do(f.readerOf(source, 100, schema.Assurance_ASSURANCE_SCREENING))
	reader := f.core.ledger.Job(f.lastID)
	f.delays = func(*wire.Lease) bool { return true }
	f.awaitMender(source, 0)
	if f.pass(time.Second); f.core.reign.dispatcher.Attends(reader.ID()) {
		t.Error("the reader keeps its leases")
	}
	for session, leases := range f.later {
		f.later[session] = slices.DeleteFunc(leases, func(lease *wire.Lease) bool { return lease.Block.Job == reader.ID() })
	}
	f.delays = func(*wire.Lease) bool { return false }
	f.wantEndedWithItsFiles(reader)
}

func TestOneSmallDiskDoesNotShrinkEveryBlock(t *testing.T) {
	f, isLarge := newFilesRig(t, 1, 1, 2, 3, 4, 5), false
	f.send(&wire.Event{Session: 5, Capacity: &wire.Capacity{Slots: 1, MemoryBytes: 1 << 30, DiskBytes: smallDisk, ContractVersion: wire.ContractVersion}})
	f.delays = func(lease *wire.Lease) bool {
		isLarge = isLarge || lease.Block.Level > 0
		return false
	}
	j := f.submit(20_000, &schema.Order{})
	if f.until("a large block was out", func() bool { return isLarge || !j.Running() }); !isLarge {
		t.Error("every block had one shard")
	}
}

func TestASlowedJobsLaterFilesLeaveSmallDisksToItsFirstShards(t *testing.T) {
	tier.Long(t)
	f := newFilesRig(t, 1, 1, 2, 3)
	f.lendSmallDisks()
	f.fileBytes, f.cloggingBytes = 100_000, 1
	j := f.submit(60, &schema.Order{FileBytes: 100_000})
	f.until("half was done", func() bool { return j.Unsettled() < 30 })
	f.setQuota(1 << 19)
	f.delays = func(*wire.Lease) bool { return true }
	f.pass(4 * time.Second)
	first, end := j.DecidedPrefix(), f.now+time.Second
	f.delays = func(lease *wire.Lease) bool { return f.now < end && lease.Block.Start == first }
	f.wantEndedWithItsFiles(j)
}

func TestACrateDoesNotWaitForMachinesWhoseDisksItFills(t *testing.T) {
	tier.Long(t)
	f := newFilesRig(t, 1, 1, 2, 3)
	f.lendSmallDisks()
	f.fileBytes, f.cloggingBytes = 1<<20, smallDisk/4
	j := f.submit(200, &schema.Order{FileBytes: 1 << 20})
	f.until("some files were stored", func() bool { return j.Unsettled() < 200 })
	for _, l := range f.core.reign.fetching.crating.loads {
		l.began -= time.Hour // as in a long job
	}
	left := j.Unsettled()
	end := f.now + longestCrateWait/2
	if f.until("time passed", func() bool { return f.now >= end || j.Unsettled() < left-30 }); f.now >= end {
		t.Errorf("%d shards were stored in half a minute", left-j.Unsettled())
	}
}

package coordinator

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

func TestFilesGoOnceAndStayUntilTheirJobIsDeleted(t *testing.T) {
	for _, columns := range []uint32{1, 100, mapColumns} {
		f := newFilesRig(t, columns, 1, 2, 3)
		j := f.submit(120, &schema.Order{MaxBlock: 1})
		f.wantEndedWithItsFiles(j)
		var stored uint64
		for _, crate := range f.cratesOf(j) {
			stored += crate.Size
		}
		if f.uploads != 120 || len(f.cratesOf(j)) > 40 || j.CrateBytes() != stored || j.StoredBytes() < stored {
			t.Errorf("%d uploads made %d crates of %d bytes, and the job counts %d", f.uploads, len(f.cratesOf(j)), stored, j.CrateBytes())
		}
		f.delete(j)
		f.wantNothingKept()
	}
}

func TestNoShardIsAcceptedBeforeItsFilesAreStored(t *testing.T) {
	f := newFilesRig(t, 1, 1, 2, 3)
	f.failPuts = ErrNotStored
	j := f.submit(20, &schema.Order{})
	if f.pass(time.Minute); j.Accepted() > 0 || j.Runs() == 0 {
		t.Fatalf("%d shards are accepted after %d runs", j.Accepted(), j.Runs())
	}
	runs := j.Runs()
	f.failPuts = nil
	if f.wantEndedWithItsFiles(j); j.Runs() != runs {
		t.Errorf("the wait cost %d runs", j.Runs()-runs)
	}
}

func TestAVoterWhoSendsNoFilesOrOtherFilesCostsOnlyTime(t *testing.T) {
	for name, spoil := range map[string]func(cargo []byte) []byte{
		"nothing":   func([]byte) []byte { return nil },
		"cut short": func(cargo []byte) []byte { return cargo[:len(cargo)-1] },
		"noise":     func(cargo []byte) []byte { slices.Reverse(cargo); return cargo },
		"another file": func(cargo []byte) []byte {
			_, rest := wire.CutItem(cargo)
			return append(wire.AppendItem(nil, []byte("dry land")), rest...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, spoilt := newFilesRig(t, 1, 1, 2, 3, 4, 5), 0
			f.sends = func(session uint64, cargo []byte) []byte {
				if session != 2 {
					return cargo
				}
				spoilt++
				return spoil(cargo)
			}
			if f.wantEndedWithItsFiles(f.submit(60, &schema.Order{})); spoilt == 0 {
				t.Error("it was never asked")
			}
		})
	}
}

func TestAnAgentThatCannotReadTheContractGetsNoLease(t *testing.T) {
	f := newFilesRig(t, 1, 1, 2, 3)
	f.join(4)
	if f.wantEndedWithItsFiles(f.submit(30, &schema.Order{})); len(f.inbox(4).Leases) > 0 {
		t.Error("it got one")
	}
}

func TestANewLeaderGetsTheFilesWithoutMoreRuns(t *testing.T) {
	f := newFilesRig(t, 1, 1, 2, 3)
	f.failPuts = ErrNotStored
	j := f.submit(20, &schema.Order{})
	f.pass(5 * time.Second)
	f.newLeader()
	f.failPuts, f.delays = nil, func(*wire.Lease) bool { return true }
	for _, session := range f.sessions {
		f.attach(session)
	}
	f.wantEndedWithItsFiles(f.core.ledger.Job(j.ID()))
}

func TestSealingAScreenedJobReplacesALiarsFiles(t *testing.T) {
	f := newFilesRig(t, 1, 1, 2, 3, 4, 5)
	f.wantEndedWithItsFiles(f.submit(600, &schema.Order{MaxBlock: 1})) // so that all are trusted
	f.pass(time.Minute)
	var liar uint64
	f.lies = func(session, shard uint64) bool {
		if shard == 31 && liar == 0 {
			liar = session
		}
		return shard == 31 && session == liar
	}
	j := f.submit(40, &schema.Order{Assurance: schema.Assurance_ASSURANCE_SCREENING})
	if f.until("it was screened", func() bool { return !j.Running() }); f.wrongFiles(j, 40) != 1 {
		t.Fatal("the lie was found too soon")
	}
	uploads := f.uploads
	f.do(&schema.Command{Op: &schema.Command_Seal{Seal: j.ID()}})
	if f.wantEndedWithItsFiles(j); f.uploads != uploads+1 {
		t.Errorf("sealing took %d uploads", f.uploads-uploads)
	}
}

func TestAStoppedJobAndItsExtensionEachKeepTheirFiles(t *testing.T) {
	f := newFilesRig(t, 1, 1, 2, 3)
	long := f.submit(20_000, &schema.Order{})
	f.until("some were done", func() bool { return long.SettledPrefix() > 300 })
	f.lastID++
	f.do(&schema.Command{Op: &schema.Command_Stop{Stop: &schema.Stop{Job: long.ID(), NewId: f.lastID, Shards: 251}}})
	short := f.core.ledger.Job(f.lastID)
	f.delete(long)
	f.wantEndedWithItsFiles(short)

	uploads := f.uploads
	extension := f.submit(260, &schema.Order{Extends: short.ID()})
	f.wantEndedWithItsFiles(extension)
	f.delete(short)
	if f.wantEndedWithItsFiles(extension); f.uploads != uploads+9 {
		t.Errorf("9 more shards took %d uploads", f.uploads-uploads)
	}
	f.delete(extension)
	f.wantNothingKept()
}

func TestACancelledJobKeepsNoFiles(t *testing.T) {
	f := newFilesRig(t, 1, 1, 2, 3)
	j := f.submit(500, &schema.Order{})
	f.until("some were done", func() bool { return j.Accepted() > 50 })
	f.do(&schema.Command{Op: &schema.Command_Cancel{Cancel: j.ID()}})
	f.wantNothingKept()
}

func TestAJobThatTricklesMakesFewCrates(t *testing.T) {
	f := newFilesRig(t, 1, 1, 2, 3)
	f.delays = func(*wire.Lease) bool { return f.now%(400*time.Millisecond) != 0 }
	j := f.submit(1500, &schema.Order{})
	if f.wantEndedWithItsFiles(j); len(f.cratesOf(j)) > 250 {
		t.Errorf("it made %d in %v", len(f.cratesOf(j)), f.now)
	}
}

func TestACrateThatChangedInTheLeaderIsRefused(t *testing.T) {
	f, flips := newFilesRig(t, 1, 1, 2, 3), 0
	f.spoil = func(task *keeper.Task, outcomes []keeper.Outcome) {
		if task.Product == keeper.Crate && flips < 3 {
			flips++
			outcomes[0].Object.Hash[5] ^= 1
		}
	}
	f.wantEndedWithItsFiles(f.submit(30, &schema.Order{}))
}

func TestLostFilesOfAnOpenJobAreMadeAgain(t *testing.T) {
	f := newFilesRig(t, 1, 1, 2, 3)
	j := f.submit(200, &schema.Order{Assurance: schema.Assurance_ASSURANCE_PAIRED})
	f.until("some were done", func() bool { return j.SettledPrefix() > 50 })
	f.loseCrateOf(j, 10)
	f.delays = holdBack(150)
	f.until("they were back", func() bool { return f.wrongFiles(j, 50) == 0 })
	f.delays = holdBack(200)
	f.wantEndedWithItsFiles(j)

	f.pass(time.Minute)
	f.loseCrateOf(j, 100)
	f.until("the screened job had them again", func() bool { return f.wrongFiles(j, 200) == 0 })
	f.do(&schema.Command{Op: &schema.Command_Seal{Seal: j.ID()}})
	f.wantEndedWithItsFiles(j)
}

func (f *filesRig) awaitMender(j *ledger.Job, shard uint64) (mender *ledger.Job) {
	f.pass(time.Minute)
	f.loseCrateOf(j, shard)
	f.until("a mender started", func() bool { mender = f.core.ledger.MenderOf(f.core.ledger.Job(j.ID())); return mender != nil })
	return mender
}

func TestLostFilesOfASealedJobAreMadeAgain(t *testing.T) {
	for _, columns := range []uint32{1, mapColumns} {
		f := newFilesRig(t, columns, 1, 2, 3)
		base := f.submit(60, &schema.Order{})
		f.wantEndedWithItsFiles(base)
		j := f.submit(100, &schema.Order{Extends: base.ID()})
		f.wantEndedWithItsFiles(j)
		f.delete(base)
		for _, shard := range []uint64{30, 80, 30} {
			mender := f.awaitMender(j, shard)
			if f.reload(); mender.Unsettled() > 40 {
				t.Errorf("it runs %d shards", mender.Unsettled())
			}
			f.until("the mender had gone", mender.Deleted)
			f.wantEndedWithItsFiles(j)
		}
		f.delays = holdBack(0)
		mender := f.awaitMender(j, 5)
		if f.delete(j); mender.Open() {
			t.Error("the mender outlived its job")
		}
		f.wantNothingKept()
	}
}

func TestAMenderGoesOnceItsFilesAreFound(t *testing.T) {
	f := newFilesRig(t, 1, 1, 2, 3)
	source := f.submit(30, &schema.Order{})
	f.wantEndedWithItsFiles(source)
	name := nameOf(f.core.ledger.CratedRuns(source, 11, 12)[0].Crate)
	crate := f.shelf[name]
	f.delays = func(lease *wire.Lease) bool { return f.core.ledger.Job(lease.Block.Job).Order().Mends != 0 }
	mender := f.awaitMender(source, 11)
	f.do(f.readerOf(source, 5, schema.Assurance_ASSURANCE_STANDARD))
	reader := f.core.ledger.Job(f.lastID)
	if f.pass(10 * time.Second); !mender.Running() || reader.Runs() > 0 {
		t.Fatalf("while the files are lost, the mender is %v, and the reader has had %d runs", mender.State(), reader.Runs())
	}
	f.shelf[name] = crate
	f.inventory.SetHeld(true, name)
	f.until("the crate was to be read", func() bool { return f.inventory.InQuestion(name) })
	for name := range f.shelf {
		f.inventory.Confirm(name)
	}
	f.until("the mender had gone", mender.Deleted)
	f.wantEndedWithItsFiles(reader)
	f.wantEndedWithItsFiles(source)
}

func TestAMenderStaysThoughItsDamagedCrateIsListed(t *testing.T) {
	f := newFilesRig(t, 1, 1, 2, 3)
	j := f.submit(30, &schema.Order{})
	f.wantEndedWithItsFiles(j)
	name := nameOf(f.core.ledger.CratedRuns(j, 11, 12)[0].Crate)
	f.delays = func(*wire.Lease) bool { return true }
	mender := f.awaitMender(j, 11)
	f.inventory.SetHeld(true, name) // as a new leader does
	if f.pass(10 * time.Second); !mender.Running() {
		t.Fatalf("the mender is %v", mender.State())
	}
	f.delays = func(*wire.Lease) bool { return false }
	f.until("the mender had gone", mender.Deleted)
	f.wantEndedWithItsFiles(j)
}

func TestFilesThatComeOutOtherwiseTheSecondTimeAreNotTaken(t *testing.T) {
	f := newFilesRig(t, 1, 1, 2, 3)
	j := f.submit(30, &schema.Order{})
	f.wantEndedWithItsFiles(j)
	f.pass(time.Minute)
	f.lies = func(_, shard uint64) bool { return shard == 11 }
	mender := f.awaitMender(j, 11)
	f.pass(time.Minute)
	if text := string(mender.Failure().GetText()); !strings.Contains(text, "other outputs") || len(f.core.ledger.OpenJobs()) > 0 {
		t.Errorf("the mender is %v: %s", mender.State(), text)
	}
	if dispute := f.core.ledger.Job(j.ID()).Dispute(); dispute == nil || dispute.Start != 11 {
		t.Errorf("the job's dispute is %v", dispute)
	}
}

func TestAJobWhoseFilesFindNoRoomWaitsAndSaysSo(t *testing.T) {
	const room = 1 << 20
	for _, lack := range []string{"quota", "disks"} {
		f := newFilesRig(t, 1, 1, 2, 3)
		allow := func(bytes uint64) {
			if lack == "disks" {
				f.diskBytes, bytes = bytes, 0
			}
			f.setQuota(bytes)
		}
		allow(room)
		f.fileBytes = 10_000
		j := f.submit(1000, &schema.Order{MaxBlock: 1})
		if f.pass(time.Minute); j.StoredBytes() < room/2 || j.StoredBytes() > room*5/4 || !strings.Contains(f.health.Hindrances[j.ID()], lack) {
			t.Fatalf("it stores %d bytes, and says %q", j.StoredBytes(), f.health.Hindrances[j.ID()])
		}
		allow(10 * room)
		if f.wantEndedWithItsFiles(j); f.uploads != 1000 {
			t.Errorf("it took %d uploads", f.uploads)
		}
	}
}

func (f *filesRig) setQuota(bytes uint64) {
	f.do(&schema.Command{Op: &schema.Command_PutAccount{PutAccount: &schema.Account{Name: "ana", QuotaBytes: bytes, TokenHash: make([]byte, 32)}}})
}

func TestSumsThatComeWithFilesDoNotCountAsFiles(t *testing.T) {
	f := newFilesRig(t, 1000, 1, 2, 3)
	f.contract.Outputs[1].Type, f.contract.Outputs[1].Reduce = contract.I64, contract.Max
	f.sums = make([]byte, f.contract.Outputs[1].RowBytes())
	_, _ = rand.NewChaCha8([32]byte{}).Read(f.sums)
	j := f.submit(400, &schema.Order{MaxBlock: 1, FileBytes: 300})
	f.setQuota(j.Need().Result)
	f.wantEndedWithItsFiles(j)
}

func TestOnlyFilesThatNothingHasBookedPressOnAJob(t *testing.T) {
	for _, declared := range []float64{0, 10_000} {
		f := newFilesRig(t, 1, 1, 2, 3)
		f.fileBytes = 10_000
		j := f.submit(1000, &schema.Order{FileBytes: declared})
		f.until("some were done", func() bool { return j.Accepted() > 20 })
		if rest := f.core.reign.reportOn(j).Rest; rest > 1<<20 != (declared == 0) {
			t.Errorf("with %v bytes declared for a shard, %v are yet to find room", declared, rest)
		}
	}
}

func TestLostFilesAreMadeAgainWithinAFullQuota(t *testing.T) {
	f := newFilesRig(t, 1, 1, 2, 3)
	f.fileBytes = 10_000
	j := f.submit(200, &schema.Order{})
	f.wantEndedWithItsFiles(j)
	f.setQuota(j.StoredBytes())
	f.pass(time.Minute)
	for shard := range j.Contract().Shards {
		f.loseCrateOf(j, shard)
	}
	f.until("they were back", func() bool { return f.now%time.Second == 0 && f.wrongFiles(j, 200) == 0 })
}

func TestALargeFileOnASlowLinkIsSentOnce(t *testing.T) {
	const bytesPerSecond = 100 << 10
	f := newFilesRig(t, 1, 1, 2, 3)
	f.contract.Outputs[0].MaxBytes, f.fileBytes = 16<<20, 16<<20
	f.sends = func(uint64, []byte) []byte { return nil }
	f.delays = func(lease *wire.Lease) bool { return lease.Block.Start == 0 }
	j := f.submit(2, &schema.Order{})
	var v *heldValue
	f.until("it was asked for", func() bool { v = f.core.reign.bestCopy(place{j.ID(), 1}); return v != nil && v.gathering != nil })
	runs, began := j.Runs(), f.now
	for !v.whole() && v.promised {
		f.pass(time.Second)
		f.sendWindow(uint64(v.holder.worker), &wire.Ack{Block: v.block(), Offset: v.have, Length: bytesPerSecond})
	}
	if !v.whole() || j.Runs() != runs || f.now-began < 2*promisePatience {
		t.Errorf("%d of %d bytes came in %v, and cost %d more runs", v.have, v.size, f.now-began, j.Runs()-runs)
	}
}

func TestAMenderMayCutItsPagesIntoOtherBlocks(t *testing.T) {
	tier.Long(t)
	f := newFilesRig(t, 1, 1, 2, 3)
	base := f.submit(9001, &schema.Order{})
	f.wantEndedWithItsFiles(base)
	j := f.submit(17_000, &schema.Order{Extends: base.ID()})
	f.wantEndedWithItsFiles(j)
	f.until("the mender had gone", f.awaitMender(j, 9000).Deleted)
	f.wantEndedWithItsFiles(j)
}

// screenThenOverturn returns a job that was screened with a lie about one shard. A late answer has since taken that lie's place.
func (f *filesRig) screenThenOverturn(shards, lie uint64) *ledger.Job {
	f.wantEndedWithItsFiles(f.submit(600, &schema.Order{MaxBlock: 1})) // so that all are trusted
	f.pass(time.Minute)
	var late *wire.Lease
	f.delays = func(lease *wire.Lease) bool {
		if late == nil && lease.Block.Start == lie {
			late = lease
		}
		return lease == late
	}
	var liar uint64
	f.lies = func(session, shard uint64) bool {
		if shard == lie && liar == 0 {
			liar = session
		}
		return shard == lie && session == liar
	}
	j := f.submit(shards, &schema.Order{Assurance: schema.Assurance_ASSURANCE_SCREENING, MaxBlock: 1})
	if f.until("it was screened", func() bool { return !j.Running() }); f.wrongFiles(j, shards) != 1 {
		f.Fatal("the lie was found too soon")
	}
	f.delays = holdBack(shards)
	f.pass(time.Second)
	f.do(&schema.Command{Op: &schema.Command_Ban{Ban: &schema.Ban{Worker: uint32(liar), Banned: true}}})
	if f.pass(time.Minute); j.Overturns() != 1 {
		f.Fatalf("%d blocks were overturned", j.Overturns())
	}
	return j
}

func TestAScreenedJobKeepsTheFilesOfItsOutputsUntilItIsSealed(t *testing.T) {
	f := newFilesRig(t, 1, 1, 2, 3, 4, 5)
	j := f.screenThenOverturn(40, 31)
	if f.reload(); j.Snapshot().CratedShards != 40 || f.wrongFiles(j, 40) != 1 {
		t.Errorf("its outputs cover 40 shards' files, with one lie, but it has %d, with %d wrong", j.Snapshot().CratedShards, f.wrongFiles(j, 40))
	}
	f.do(&schema.Command{Op: &schema.Command_Seal{Seal: j.ID()}})
	f.wantEndedWithItsFiles(j)
	f.delete(j)
}

package coordinator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// overLinks runs a job until it ends, for an hour at most. A session sends at the rate that it has among so many senders.
func (f *filesRig) overLinks(j *ledger.Job, bytesPerSecond func(session uint64, senders int) float64) {
	asked, sent := map[uint64][]*wire.Piece{}, map[uint64]float64{}
	for j.Running() && f.now < time.Hour {
		senders := len(asked)
		for _, session := range f.sessions {
			frame := f.inbox(session)
			for _, ack := range frame.Acks {
				if held := f.held[session][ack.Block.Key()]; held != nil && ack.Outcome == wire.Ack_OUTCOME_SEND_VALUE {
					size := uint64(len(held.packed))
					asked[session] = append(asked[session], &wire.Piece{Block: ack.Block, Size: size, Offset: ack.Offset, Data: held.packed[ack.Offset:min(ack.Offset+ack.Length, size)]})
				} else {
					f.obey(session, ack)
				}
			}
			for _, lease := range slices.Concat(f.later[session], frame.Leases) {
				f.run(session, lease)
			}
			if f.later[session] = nil; asked[session] == nil {
				continue
			}
			sent[session] += bytesPerSecond(session, max(senders, 1)) * TickInterval.Seconds()
			if piece := asked[session][0]; sent[session] >= float64(len(piece.Data)) {
				f.send(&wire.Event{Session: session, Pieces: []*wire.Piece{piece}})
				f.uploadedBytes, sent[session] = f.uploadedBytes+len(piece.Data), 0
				if asked[session] = asked[session][1:]; len(asked[session]) == 0 {
					delete(asked, session)
				}
			}
		}
		f.tick()
	}
}

func TestMachinesThatShareASlowLinkSendEachFileAboutOnce(t *testing.T) {
	for _, office := range []struct{ machines, shards, fileBytes uint64 }{{3, 2, 16 << 20}, {10, 8, 1 << 20}, {30, 40, 300_000}, {100, 100, 100_000}} {
		t.Run(fmt.Sprint(office), func(t *testing.T) {
			t.Parallel()
			var sessions []uint64
			for session := range office.machines {
				sessions = append(sessions, session+1)
			}
			f := newFilesRig(t, 1, sessions...)
			f.contract.Outputs[0].MaxBytes, f.fileBytes = 16<<20, int(office.fileBytes)
			j := f.submit(office.shards, &schema.Order{})
			f.overLinks(j, func(_ uint64, senders int) float64 { return 50_000 / float64(senders) })
			t.Logf("%v, %d runs, and %d bytes sent for %d", f.now, j.Runs(), f.uploadedBytes, j.CrateBytes())
			if !j.Sealed() || f.wrongFiles(j, office.shards) > 0 || uint64(f.uploadedBytes) > 2*j.CrateBytes() {
				t.Errorf("the job is %v", j.State())
			}
		})
	}
}

func TestAFasterCopyOvertakesOneThatCrawls(t *testing.T) {
	for _, crawl := range []float64{1, 500, 5000} {
		f := newFilesRig(t, 1, 1, 2, 3, 4)
		f.contract.Outputs[0].MaxBytes, f.fileBytes = 16<<20, 16<<20
		j, crawler := f.submit(2, &schema.Order{}), uint64(0)
		f.overLinks(j, func(session uint64, _ int) float64 {
			if v := f.core.reign.bestCopy(place{j.ID(), 1}); v != nil && crawler == 0 {
				crawler = uint64(v.holder.worker)
			}
			if session == crawler {
				return crawl
			}
			return 200_000
		})
		if !j.Sealed() || f.now > 3*time.Minute {
			t.Errorf("beside a holder that sends %v bytes a second, the job is %v after %v", crawl, j.State(), f.now)
		}
	}
}

func TestAllThatASlowMachineHoldsIsRunAgainTogether(t *testing.T) {
	t.Parallel()
	f := newFilesRig(t, 1, 1, 2, 3, 4, 5)
	f.fileBytes = 256 << 10
	j := f.submit(400, &schema.Order{MaxBlock: 1})
	f.overLinks(j, func(session uint64, _ int) float64 {
		if session == 3 {
			return 4000
		}
		return 1e8
	})
	if !j.Sealed() || f.now > 3*time.Minute {
		t.Errorf("after %v the job is %v", f.now, j.State())
	}
}

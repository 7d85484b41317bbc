package coordinator

import (
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

func TestHoldersThatOverstateTheirValueStopNoJob(t *testing.T) {
	for _, most := range []int{1, 2} {
		m := newMapsRig(t, 1)
		m.diskBytes = 100 << 20
		m.orderConcats(1)
		m.join(1, 2, 3)
		j, noRows := m.core.Ledger().Job(testJob+1), make([]byte, len(m.contract.Outputs))
		hash, answers, liars := contract.HashOf(noRows), 0, map[uint64]bool{}
		for ; j.Running() && m.now < 10*time.Minute; m.tick() {
			for session := uint64(1); session <= 3; session++ {
				m.answerAll(func(lease *wire.Lease) *wire.Answer {
					switch answers++; {
					case answers < quorum.Full: // as if the value were too large to come with them
						return &wire.Answer{Lease: lease, Hash: hash[:], ValueBytes: 100_000}
					case len(liars) < most || liars[session]:
						liars[session] = true
						return &wire.Answer{Lease: lease, Hash: hash[:], ValueBytes: 400 << 20}
					}
					return &wire.Answer{Lease: lease, Hash: hash[:], Value: noRows}
				}, session)
			}
		}
		if !j.Sealed() || len(liars) != most {
			t.Errorf("after %d answers with %d liars, the job is %v: %s", answers, len(liars), j.State(), m.health.Hindrances[j.ID()])
		}
	}
}

func TestAVoterWhoPadsItsFilesStopsNoJob(t *testing.T) {
	f, padded := newFilesRig(t, 1, 1, 2, 3, 4, 5), false
	f.setQuota(300 << 10)
	j := f.submit(100, &schema.Order{MaxBlock: 1})
	f.sends = func(session uint64, cargo []byte) []byte {
		if session != 2 {
			return cargo
		}
		padded = true
		return append(cargo, make([]byte, 900<<10)...)
	}
	if f.wantEndedWithItsFiles(j); !padded {
		t.Error("it was never asked")
	}
}

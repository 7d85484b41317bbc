package coordinator

import (
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/reduce"
)

const rowsShards, rowsBytes = 200, 200 * mapColumns * contract.ValueBytes

// newRowsRig has a job whose shards each write thousands of rows, and that has booked no room for them.
func newRowsRig(t *testing.T, room uint64, inline bool) *mapsRig {
	m := mapsRigOn(newRigOf(t, rowsShards, contract.Output{Name: "rows", Type: contract.F64, Length: 1, Reduce: contract.Concat}), 1, 2, 3)
	m.otherBytes, m.inline = m.diskBytes-1<<30-room, inline
	return m
}

func TestAJobBooksTheRoomThatItsFirstShardsShow(t *testing.T) {
	for _, inline := range []bool{false, true} {
		m := newRowsRig(t, 3*rowsBytes, inline)
		m.until("a quarter was done", func() bool { return m.job().Accepted() >= rowsShards/4 })
		if booked := m.job().ResultBytes(); booked < 3*rowsBytes/2 || booked > 5*rowsBytes/2 {
			t.Errorf("inline: %v: %d bytes are booked for outputs of %d", inline, booked, rowsBytes)
		}
		m.wantSealedRight()
	}
}

func TestAJobThatTurnsOutTooLargeLeavesOthersTheirRoom(t *testing.T) {
	for _, inline := range []bool{false, true} {
		m := newRowsRig(t, 3*rowsBytes, inline)
		m.do(&schema.Command{Op: &schema.Command_Submit{Submit: &schema.Submit{Settings: &schema.Settings{Paused: true}, Order: &schema.Order{
			Id: testJob + 1, Contract: m.contract.Encode(), SubmittedKernel: m.contract.Kernel[:], ConcatBytes: rowsBytes / rowsShards / 2,
		}}}})
		m.until("the job ended", func() bool { return !m.job().Running() })
		if j := m.job(); !strings.Contains(string(j.Failure().GetText()), "have room for") || j.Accepted() > rowsShards/4 {
			t.Errorf("inline: %v: the job is %v after %d shards, and says %q", inline, j.State(), j.Accepted(), j.Failure().GetText())
		}
	}
}

// fillHalfway has another program take room before half of the job is done.
func (m *mapsRig) fillHalfway(bytes uint64) {
	m.delays = func(lease *wire.Lease) bool { return lease.Block.Start >= rowsShards/2 }
	m.until("a third was done", func() bool { return m.job().Accepted() >= rowsShards/3 })
	m.otherBytes += bytes
	m.pass(2 * roomInterval)
	m.delays = func(*wire.Lease) bool { return false }
}

func TestAJobThatOutgrowsTheDisksLateKeepsItsWork(t *testing.T) {
	m := newRowsRig(t, 3*rowsBytes, false)
	m.fillHalfway(2 * rowsBytes)
	m.do(&schema.Command{Op: &schema.Command_Booking{Booking: &schema.Booking{Job: testJob}}}) // as if those shards had written nothing
	m.until("the job ended", func() bool { return !m.job().Running() })
	if !m.job().WorkKept() {
		t.Fatalf("the job is %v", m.job().State())
	}
	m.otherBytes = 0
	m.pass(2 * roomInterval)
	m.do(&schema.Command{Op: &schema.Command_Configure{Configure: &schema.Configure{Job: testJob, Fields: []string{"paused"}}}})
	m.wantSealedRight()
}

func TestAJobThatHasItsRoomWaitsWhileAnotherProgramTakesIt(t *testing.T) {
	m := newRowsRig(t, 3*rowsBytes, false)
	m.fillHalfway(3 * rowsBytes)
	m.pass(promisePatience)
	m.otherBytes = 0
	m.wantSealedRight()
}

func TestOneShardsTableDoesNotStandForTheRest(t *testing.T) {
	const table, row = 1 << 20, 100
	s := &sealer{job: newRowsRig(t, 0, false).job()}
	s.noteValues(1, table, reduce.Block{})
	for start := uint64(1); start < rowsShards; start++ {
		s.noteValues(1, row, reduce.Block{Start: start})
		if got := s.concats.perShard(rowsShards) * rowsShards; got < table || got > table+rowsShards*row {
			t.Fatalf("after %d shards it expects %.0f bytes", start, got)
		}
	}
}

package coordinator

import (
	"testing"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func TestAJobThatWaitsForItsAnalystToSealASourceIsNoStall(t *testing.T) {
	t.Parallel()
	m := newMapsRig(t, 4, 1, 2, 3)
	m.until("the first job was sealed", m.job().Sealed)
	submit := func(order *schema.Order) {
		order.Analyst, order.Contract, order.SubmittedKernel = "ana", m.contract.Encode(), m.contract.Kernel[:]
		m.do(&schema.Command{Op: &schema.Command_Submit{Submit: &schema.Submit{Order: order}}})
	}
	submit(&schema.Order{Id: 8, Assurance: schema.Assurance_ASSURANCE_SCREENING})
	source := m.core.Ledger().Job(8)
	m.until("the source was screened", func() bool { return !source.Running() })
	submit(&schema.Order{Id: 9, RestsOn: []uint64{8}, Readings: []*schema.Reading{{Job: 8, Root: source.Result().Root}}})
	reader := m.core.Ledger().Job(9)
	if m.pass(3 * stallPatience); !reader.Running() || reader.Unsettled() > 0 || m.health.Stall != "" {
		t.Errorf("the reader is %v with %d shards left, and the pool's stall is %q", reader.State(), reader.Unsettled(), m.health.Stall)
	}

	m.delays = holdBack(0)
	submit(&schema.Order{Id: 10})
	m.until("another job's stall was noticed", func() bool { return m.health.Stall != "" })
}

package dispatch

import (
	"github.com/tidepool-compute/tidepool/internal/pool/draw"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// stake returns how many of its job's chances may be spent to confirm an agent's vote at a quorum of two. See [draw.Faults].
func (d *Dispatcher) stake(v *schema.Vote, a *agent, w *work) int {
	if v.Awaited {
		d.faults.Ran(ledger.SpanOf(v).Size(), a.ConfirmedShards())
	}
	allowance, priced := w.job.Allowance()
	left := d.ledger.ChancesLeft(w.job)
	if !priced {
		allowance, left = int(v.GetAllowance()), int(v.GetAllowance())
	}
	if left == 0 {
		return 0
	}
	price := min(d.odds(w).Price(draw.PairKind(d.machines.of(a.Owner())), v.Class), allowance)
	expected := d.faults.Expected(a.ConfirmedShards(), w.contract.Shards-w.job.Screened(), len(w.roster.agents))
	return draw.Stake(left, price, expected)
}

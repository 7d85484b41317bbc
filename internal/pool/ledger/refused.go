package ledger

import (
	"cmp"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// Refused is what a ledger has not taken of a log. If it has lost records, the pool may well have confirmed those commands.
type Refused struct {
	// Jobs are the jobs and sets that it has not made.
	Jobs []Loss
	// Endings are those that it has not finished, stopped, cancelled or deleted.
	Endings []Loss
}

// Note takes each command once the ledger has applied it.
func (r *Refused) Note(l *Ledger, command *schema.Command, outcome Outcome) {
	order, set := command.GetSubmit().GetOrder(), command.GetOpenSet().GetSet()
	if made := cmp.Or(order.GetId(), set.GetId(), command.GetSubmitVariants().GetSet(), command.GetStop().GetNewId()); made != 0 && outcome.Err != nil {
		r.Jobs = append(r.Jobs, Loss{made, cmp.Or(order.GetAnalyst(), set.GetAnalyst(), command.Actor)})
	}
	ended := cmp.Or(command.GetFinish().GetJob(), command.GetStop().GetJob(), command.GetStopSet().GetSet(), command.GetCancel(), command.GetDelete(), command.GetDeleteRuns().GetSet())
	if ended == 0 {
		return
	}
	r.Endings = slices.DeleteFunc(r.Endings, func(earlier Loss) bool { return earlier.ID == ended })
	switch j, s := l.Job(ended), l.Set(ended); {
	case outcome.Err == nil:
	case j != nil:
		r.Endings = append(r.Endings, lossOf(j))
	case s != nil:
		r.Endings = append(r.Endings, Loss{ended, s.record.Analyst})
	}
}

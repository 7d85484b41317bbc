package trust

import (
	"github.com/tidepool-compute/tidepool/internal/pool/draw"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/panel"
)

// keepDocket follows the jobs that a command has changed. The job that a stop makes is new, but its shards have had their try.
func (r *Referee) keepDocket(changed []*ledger.Job) {
	for _, j := range changed {
		switch {
		case !j.Running():
			r.docket.Take(j.ID())
		case j.LogIndex() == r.ledger.Pool().Applied && j.StoppedFrom() == 0 && r.ledger.RulesVersion() >= 7:
			r.docket.Enter(j.ID())
		}
	}
}

// MayHavePanels reports whether the job's next shards may. A crew is too few to draw them from.
// One vote is quicker than a panel, and so is the vouched machine that a block would wait for anyway.
func (j *Job) MayHavePanels() bool {
	job := j.job
	return j.licence.Open() && j.crew == nil && job.Running() && !job.TakesOneVote() && !job.Order().Vouched &&
		!job.Alarmed() && job.AvoidedEngines() == 0 && !j.referee.ledger.Noisy()
}

// EndPanels leaves the job's other shards to the ordinary rules.
func (j *Job) EndPanels() { j.licence.End() }

// PanelRule returns the rule for blocks that may each take so many slots, and reports whether there is one.
func (j *Job) PanelRule(slots int) (_ panel.Rule, fits bool) {
	return panel.For(slots, j.odds().Owners)
}

// DrawPanel returns the seats for a block that has just been cut, or none. speedOf gives zero for a machine that cannot start at once.
//
// The job has no more panels once one cannot be filled. Otherwise a fleet of few honest owners would fill only those that colluders had won.
func (b *Block) DrawPanel(rule panel.Rule, speedOf func(*Machine) float64) (seats []Grant) {
	j, r := b.job, b.job.referee
	if !j.MayHavePanels() || b.span.Level > 0 || !j.licence.Use(b.span.Start) {
		return nil
	}
	odds := j.odds()
	seated := panel.Draw(rule, r.random, j.roster.machines, func(m *Machine) (bid panel.Bid) {
		r.samples++
		if bid.Party = uint64(m.owner); odds.NeedsOutsider(m.batch) {
			bid.Party = uint64(m.batch) << 32
		}
		if b.mayVote(m) && r.ledger.Standing(m.Worker) == ledger.Trusted {
			bid.Speed = speedOf(m)
		}
		return bid
	})
	if len(seated) == 0 {
		j.EndPanels()
	}
	for _, m := range seated {
		seats = append(seats, b.grant(m, draw.ToSit(rule.Quorum)))
	}
	return seats
}

// IsSeat reports whether the grant is for a seat on its block's panel.
func (g Grant) IsSeat() bool { return g.purpose.Panel() > 0 }

// MissingSeats returns how many more of a seat's panel would have to give the leading answer.
func (g Grant) MissingSeats() int { return g.purpose.Panel() - g.block.seats }

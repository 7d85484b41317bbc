package coordinator

import "github.com/tidepool-compute/tidepool/internal/replica"

// A Chore is slow work on stored values. The caller gets it from [Core.Chores], may
// run it on any goroutine, and then hands it to [Core.FinishChore].
type Chore struct {
	reign  *reign
	run    func(valueSource) error
	finish func(error)
	err    error
}

// Chores returns those that are due. The caller asks after each tick.
func (c *Core) Chores() []*Chore {
	r := c.reign
	if r == nil || c.ledger.Pool().Halted != "" {
		return nil
	}
	chores := r.storingChores()
	for _, s := range r.sealers {
		if chore := r.sealingChore(s); chore != nil {
			chores = append(chores, chore)
		}
	}
	return chores
}

// Run does the chore. It touches nothing that the core does.
func (c *Chore) Run(store replica.Reader) { c.err = c.run(valueSource{store, c.reign.config.Objects}) }

// FinishChore acts on what a chore has found.
func (c *Core) FinishChore(chore *Chore) {
	if !chore.reign.over() {
		chore.finish(chore.err)
	}
}

package keeper

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// An Ask starts a task on a keeper, and returns a function that waits for its outcomes.
type Ask func(keeper string, task *Task) (wait func() ([]Outcome, error))

// Ask is an [Ask] for a pool in which k is the only keeper.
func (k Keeper) Ask(_ string, task *Task) func() ([]Outcome, error) {
	return func() ([]Outcome, error) { return k.Do(task), nil }
}

// A Panel is the keepers that may be asked, best first.
type Panel struct {
	Names []string
	// Twice lets one keeper confirm its own word, by doing the task again. It is for a pool that has no other.
	Twice bool
	// Writer, if set, is the only one that may put objects.
	Writer string
}

// An Agreed is the outcome of one plan. Unless it has an error, or only stores what it was given, two runs have made the same.
type Agreed struct {
	Outcome
	Witness *schema.Witness
}

// A Verdict is what came of a task.
type Verdict struct {
	// Plans has the task's first plans, and at least one.
	Plans []Agreed
	// Faults has the keepers that have made something else than the two who agree. Silent has those that gave no outcomes.
	Faults []Fault
	Silent []string
	// Unreached has those that a gateway's shipment did not come to.
	Unreached []string
}

// A Fault is a keeper's wrong outcome.
type Fault struct {
	Keeper string
	Err    error
}

// A run is one keeper's outcomes.
type run struct {
	keeper   string
	outcomes []Outcome
}

// mostRounds lets each pair of three keepers try.
const mostRounds = 3

// Agree has pairs of keepers do a task until one pair agrees on all of it.
// If none does, the last pair's outcomes stand where they agree, and are errors where they do not.
func Agree(task *Task, panel Panel, ask Ask) (v Verdict) {
	check := *task
	check.WordOnly = true
	var runs []run
	failure := errors.New("too few keepers are up")
	for round, agreed := 0, false; round < mostRounds && !agreed; {
		pair := panel.Pick(task.Product, round)
		if pair == nil {
			break
		}
		var waits []func() ([]Outcome, error)
		for i, keeper := range pair {
			waits = append(waits, ask(keeper, []*Task{task, &check}[i]))
		}
		var answered []run
		for i, wait := range waits {
			outcomes, err := wait()
			if err != nil {
				failure, v.Silent = fmt.Errorf("%s: %w", pair[i], err), append(v.Silent, pair[i])
				panel.Names = slices.DeleteFunc(slices.Clone(panel.Names), func(name string) bool { return name == pair[i] })
			} else {
				answered = append(answered, run{pair[i], outcomes})
			}
		}
		runs = append(runs, answered...)
		if len(answered) == len(pair) {
			v.Plans, agreed = compare(answered[0], answered[len(answered)-1])
			round++
		}
	}
	if v.Plans == nil {
		v.Plans = Failed(failure)
	}
	for _, r := range runs {
		if errors.Is(r.outcomes[0].Err(), ErrNotShipped) {
			v.Unreached = append(v.Unreached, r.keeper)
		}
		if err := r.faultBeside(v.Plans); err != nil {
			v.Faults = append(v.Faults, Fault{r.keeper, err})
		}
	}
	return v
}

// Failed returns the plans of a task that has made nothing.
func Failed(err error) []Agreed {
	plans := make([]Agreed, 1)
	plans[0].fail(err)
	return plans
}

// Pick returns the keeper that makes the product and the one that confirms it, or nil if too few are left.
func (p Panel) Pick(product Product, round int) []string {
	if len(p.Names) == 0 {
		return nil
	}
	maker := p.Names[round%len(p.Names)]
	if product.MayPut() {
		maker = cmp.Or(p.Writer, maker)
	}
	others := slices.DeleteFunc(slices.Clone(p.Names), func(name string) bool { return name == maker })
	switch {
	case len(others) == len(p.Names): // the writer is silent
	case product == Intake || product == Batch || product == Crate:
		return []string{maker}
	case len(others) > 0:
		return []string{maker, others[round%len(others)]}
	case p.Twice:
		return []string{maker, maker}
	}
	return nil
}

func compare(maker, checker run) (plans []Agreed, all bool) {
	plans, all = make([]Agreed, min(len(maker.outcomes), len(checker.outcomes))), true
	for i := range plans {
		made, checked := maker.outcomes[i], checker.outcomes[i]
		switch {
		case made.Word != checked.Word, !made.hasWord() && (made.Cause != checked.Cause || made.Piece != checked.Piece):
			all = false
			plans[i].Outcome = worse(made, checked)
		case made.hasWord():
			plans[i] = Agreed{made, &schema.Witness{Inputs: made.Inputs[:], Words: [][]byte{made.Word[:], checked.Word[:]}}}
		default:
			plans[i].Outcome = made
		}
	}
	return plans, all
}

func (o *Outcome) hasWord() bool { return o.Word != contract.Hash{} }

// worse returns the outcome of two that differ. A piece that one of them lacks counts as lost, since nobody may fold it alone.
func worse(a, b Outcome) (o Outcome) {
	for _, one := range []Outcome{a, b} {
		if !one.hasWord() {
			return one
		}
	}
	o.fail(ErrDisagreed)
	return o
}

// faultBeside says how a run is wrong, if two others have shown that it is.
func (r run) faultBeside(agreed []Agreed) error {
	for i, o := range r.outcomes[:min(len(r.outcomes), len(agreed))] {
		switch {
		case agreed[i].Witness == nil || o.Word == agreed[i].Word, errors.Is(o.Err(), errNoCopy):
		case o.hasWord():
			return errors.New("it added values up wrongly")
		case errors.Is(o.Err(), ErrLost):
			return o.Err()
		}
	}
	return nil
}

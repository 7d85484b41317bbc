package fleetsim

import (
	"bytes"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/lab/mutant"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

const underFaults = "FuzzCellsUnderFaults"

func edit(file, sound, broken string) []mutant.Edit {
	return []mutant.Edit{{File: file, Sound: sound, Broken: broken}}
}

// Each of these breaks a rule that cells must keep. Its test must then fail, and say so.
var plantedFaults = []struct {
	name, test, says string
	edits            []mutant.Edit
}{
	{"a referred block settles on one vote", underFaults, "was sealed without", edit("pool/ledger/tally.go", "decided := t.Reached()", "decided := t.Reached() || b.ReferredTo != 0 && t.Backers > 0")},
	{"a confirmer is drawn before the commit", underFaults, "before its vote was committed", edit("pool/trust/grant.go", "if b.firstIndex == 0 {", "if false {")},
	{"a time-out is a vote", underFaults, "that it never sent", edit("pool/dispatch/cell.go", "command := &schema.Command{}", `for _, t := range w.tasks {
			if len(t.leases) > 0 && t.leases[0].late {
				v := &schema.Vote{Worker: uint32(t.leases[0].agent.ID()), Job: w.id, Start: t.span.Start, Level: uint32(t.span.Level), Hash: make([]byte, 32)}
				d.out.Propose(&schema.Command{Op: &schema.Command_Votes{Votes: &schema.Votes{Votes: []*schema.Vote{v}}}})
			}
		}
		command := &schema.Command{}`)},
	{"a relayed vote is safe once it is sent", underFaults, "before that was committed", edit("coordinator/relay.go", "t.uncommittedBytes += len(entry)", `if done != nil {
			u.dones[len(u.dones)-1], t.refusals = nil, append(t.refusals, func() { done(ledger.Outcome{}) })
		}`)},
	{"every cell seals", underFaults, "sealed twice", append(
		edit("coordinator/chore.go", "r.cell != ledger.FirstCell", "false"),
		edit("pool/ledger/ending.go", "j.Running() && !j.recounting()", "!j.recounting()")...)},
	{"a stale cell is not fenced", underFaults, "after that had moved", edit("pool/ledger/celltable.go", "return ErrFenced", "return nil")},
	{"a coordinator takes up its cell after a restart", "TestAFollowerThatRestartsAtOnceDrawsForNoBlockTwice", "panic: seed", append(
		edit("coordinator/cells.go", "row.Run == c.run", "row.Holder == c.log.Status().Name"),
		edit("coordinator/relay.go", "if u == nil || int(", "if u == nil || len(u.entries) == 0 || int(")...)},
	{"a referred block is counted afresh", "TestWorkLeavesACellWhoseMachinesHaveGone", "budget twice", edit("pool/trust/block.go", "if b.referred ||", "if")},
	{"a moved block is counted afresh", underFaults, "budget twice", edit("pool/trust/block.go", "return firstIndex <= j.since", "return j.referee.cell == 0 && firstIndex <= j.since")},
	{"a worker chooses its cell", underFaults, "has chosen cell", edit("coordinator/cells.go", "cell := t.ledger.CellOf(w)", "cell := t.cell")},
	{"a block stays in its page's cell", "TestConfirmersComeFromEveryCellAlike", "of the first votes of cell", edit("pool/ledger/cells.go", "c.cellAt(c.secretNumber(j, forHome|span.Start))", "c.CellOfPage(j, span.Start)")},
	{"no search holds a seal", "TestAFaultSearchReachesEveryCellBeforeTheSeal", "could still void", edit("pool/ledger/celltable.go", "return j.record.Holds != nil", "return false")},
	{"a search stays in its cell", "TestAFaultSearchReachesEveryCellBeforeTheSeal", "with one bug were caught", edit("pool/dispatch/cell.go", "d.joinSearch(command.GetWiden())", "")},
	{"a catch voids only the first cell's votes", underFaults, "was sealed without", edit("pool/ledger/tally.go", "v.Index > book.voter(v).voidThrough()", "(v.Index > book.voter(v).voidThrough() || v.Judged && book.CellOf(book.voter(v)) > 0)")},
}

func TestPlantedFaultsOfCellsAreCaught(t *testing.T) {
	tier.Long(t)
	if testing.Short() {
		t.Skip("it builds the product again")
	}
	t.Parallel()
	bugs := mutant.Bugs{}
	for _, f := range plantedFaults {
		bugs[f.name] = f.edits
	}
	tests := bugs.BuildTests(t, "../..", ".")
	for _, f := range plantedFaults {
		t.Run(f.name, func(t *testing.T) {
			t.Parallel()
			if output := tests.Run(t, f.name, ".", f.test); !bytes.Contains(output, []byte(f.says)) {
				t.Errorf("not caught:\n%s", output)
			}
		})
	}
}

package fleetsim

import (
	"bytes"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/lab/mutant"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

const underFaults = "FuzzPoolUnderFaults"

func edit(file, sound, broken string) []mutant.Edit {
	return []mutant.Edit{{File: file, Sound: sound, Broken: broken}}
}

// Each of these breaks a rule that the oversight checks. Its test must then fail, and say so.
var plantedFaults = []struct {
	name, test, says string
	edits            []mutant.Edit
}{
	{"a block settles on one vote", underFaults, "was sealed without", edit("pool/ledger/tally.go", "decided := t.Reached()", "decided := t.Reached() || b.Start%7 == 3 && t.Backers > 0")},
	{"a confirmer is drawn before the commit", underFaults, "before its vote was committed", edit("pool/trust/grant.go", "if b.firstIndex == 0 {", "if false {")},
	{"a time-out is a vote", underFaults, "that it never sent", edit("pool/dispatch/slips.go", "w.slipsReportedAt = d.now", `for _, t := range w.tasks {
			if len(t.leases) > 0 && t.leases[0].late {
				v := &schema.Vote{Worker: uint32(t.leases[0].agent.ID()), Job: w.id, Start: t.span.Start, Level: uint32(t.span.Level), Hash: make([]byte, 32)}
				d.out.Propose(&schema.Command{Op: &schema.Command_Votes{Votes: &schema.Votes{Votes: []*schema.Vote{v}}}})
			}
		}
		w.slipsReportedAt = d.now`)},
	{"a new leader counts a block afresh", underFaults, "budget twice", edit("pool/trust/block.go", "return firstIndex <= j.since", "return false && firstIndex <= j.since")},
	{"a catch voids no vote", underFaults, "was sealed without", edit("pool/ledger/tally.go", "v.Index > book.voter(v).voidThrough()", "(v.Index > book.voter(v).voidThrough() || v.Judged)")},
}

func TestPlantedFaultsAreCaughtByTheOversight(t *testing.T) {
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

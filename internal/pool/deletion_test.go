package pool

import (
	"testing"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func TestDeletedSourcesAreBuriedOnceNoJobRestsOnThem(t *testing.T) {
	const first, second, reader = 1, 2, 3
	cancel, remove := &schema.Command{Op: &schema.Command_Cancel{Cancel: reader}}, func(job uint64) *schema.Command {
		return &schema.Command{Op: &schema.Command_Delete{Delete: job}}
	}
	for name, c := range map[string]struct {
		rules        uint32
		sealed       bool
		before, last *schema.Command
	}{
		"the reader is deleted":               {rules: 4, sealed: true, last: remove(reader)},
		"the reader is cancelled":             {rules: 4, last: cancel},
		"it was cancelled before the upgrade": {rules: 3, before: cancel, last: &schema.Command{Op: &schema.Command_RaiseRules{RaiseRules: 4}}},
	} {
		r := newRig(t, ledger.DefaultRules())
		r.ledger.Pool().Rules = c.rules
		voters := []*ledger.Worker{r.enrol("ann", "", false), r.enrol("bob", "", false), r.enrol("cy", "", false)}
		for _, assuranceOrSource := range []string{"standard", "rests-on", "rests-on"} {
			if err := r.submit(1, assuranceOrSource); err != nil {
				t.Fatal(err)
			} else if r.job == reader && !c.sealed {
				break
			}
			for _, w := range voters {
				r.count(&schema.Vote{Worker: uint32(w.ID()), Job: r.job, Hash: testKernel[:], Value: &schema.Tail{}, Drawn: r.ledger.Pool().Applied})
			}
			if err := r.finish(); err != nil {
				t.Fatal(err)
			}
		}
		wantBuried := func(want bool) {
			for _, id := range []uint64{first, second} {
				if j := r.ledger.Job(id); j.VotesDropped() != want || (j.Contract() == nil) != want {
					t.Errorf("%s: job %d should be buried: %v", name, id, want)
				}
			}
		}
		r.must(remove(first))
		r.must(remove(second))
		if c.before != nil {
			r.must(c.before)
		}
		wantBuried(false)
		r.must(c.last)
		wantBuried(true)
		r.checkBooks()
	}
}

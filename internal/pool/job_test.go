package pool

import (
	"testing"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func TestAKeyFindsOnlyAJobOnTheSameTerms(t *testing.T) {
	const screening, standard, strict = schema.Assurance_ASSURANCE_SCREENING, schema.Assurance_ASSURANCE_STANDARD, schema.Assurance_ASSURANCE_STRICT
	for _, c := range []struct {
		first, second schema.Assurance
		group         string
		same          bool
	}{
		{standard, standard, "", true},
		{standard, screening, "", true}, // as when the job has since been sealed
		{standard, standard, "in-house", false},
		{screening, standard, "", false},
		{standard, strict, "", false},
	} {
		r := newRig(t, ledger.DefaultRules())
		r.onApply = func(command *schema.Command) { command.GetSubmit().Order.Key = "key" }
		if err := r.submit(1, c.first.String()[len("ASSURANCE_"):]); err != nil {
			t.Fatal(err)
		}
		again := r.ledger.Job(r.job).Order().CloneVT()
		again.Id, again.Assurance, again.Group = again.Id+1, c.second, c.group
		got := r.apply(&schema.Command{Op: &schema.Command_Submit{Submit: &schema.Submit{Order: again}}})
		if (got.Err == nil) != c.same || len(r.ledger.Jobs()) != 1 {
			t.Errorf("%+v: got job %d, error %v", c, got.Job, got.Err)
		}
	}
}

package pool

import (
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func inGroup(group string) func(*schema.Submit) {
	return func(s *schema.Submit) { s.Order.Group = group }
}

func TestAJobStaysInTheGroupOfWhatItReads(t *testing.T) {
	r := newSetRig(t)
	sealed := func(seed, group string) func(*schema.Submit) {
		return reading(r.mustComplete(r.add("", seed, 1, inGroup(group)), seed), seed)
	}
	public, insurers, banks := sealed("public", ""), sealed("claims", "insurer"), sealed("loans", "bank")
	deleted := r.lastID
	check := func(want string, changes ...func(*schema.Submit)) {
		t.Helper()
		outcome := r.offer("", "reader", 1, changes...)
		if outcome.Err != nil && (want != "refused" || !strings.Contains(outcome.Err.Error(), "is kept to the group")) {
			t.Errorf("got %v, want %q", outcome.Err, want)
		} else if outcome.Err == nil {
			if got := r.ledger.Job(outcome.Job).Order().Group; got != want {
				t.Errorf("it has the group %q, want %q", got, want)
			}
			_ = r.cancel(outcome.Job)
		}
	}
	check("", public)
	check("bank", public, inGroup("bank"))
	check("insurer", public, insurers)
	check("refused", insurers, inGroup("bank"))
	check("refused", insurers, banks)
	if err := r.remove(deleted); err != nil {
		t.Fatal(err)
	}
	r.reload()
	check("bank", banks)
	r.open(&schema.Set{Kind: study})
	check("insurer", insurers)
	r.open(&schema.Set{Kind: study, Group: "bank"})
	check("refused", insurers)
}

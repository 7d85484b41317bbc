package ledger

import (
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func TestAnOfficesTermsChangeOnlyAtItsOwnWord(t *testing.T) {
	r := newPackRig(t)
	put := func(name, owner string) *schema.Command {
		account := &schema.Account{Name: name, Role: schema.Role_ROLE_OFFICE, Owner: owner, Terms: "first", TokenHash: keyOf(name)}
		return &schema.Command{Op: &schema.Command_PutAccount{PutAccount: account}}
	}
	set := &schema.Command{Op: &schema.Command_SetTerms{SetTerms: "second"}}
	r.setToken("ann", schema.Role_ROLE_ANALYST, keyOf("ann"))
	stranger, desk := r.join("library", 1).ID(), r.join("County  Hall", 1).ID()
	for _, outcome := range []Outcome{r.must("operator", put("hall", "county hall")), r.must("hall", set)} {
		if !outcome.AgentTerms || outcome.OnlyOwner == nil || *outcome.OnlyOwner != r.Worker(desk).Owner() {
			t.Errorf("its machines, and only they, must be told: %+v", outcome)
		}
	}
	if r.must("hall", set).AgentTerms {
		t.Error("its machines are told of no change")
	}
	if r.apply("operator", put("rival", "COUNTY HALL")).Err == nil || r.apply("operator", put("ann", "depot")).Err == nil || r.apply("ann", set).Err == nil {
		t.Error("an owner got two offices, or an analyst became one")
	}
	r.must("operator", put("hall", "county hall")) // an operator's edit, of a copy from before the change
	if !r.HasLatestTerms(r.Account("hall")) || r.HasLatestTerms(nil) {
		t.Error("the office's own word is not the latest")
	}
	r.must("", &schema.Command{Op: &schema.Command_EndRights{EndRights: &schema.Account{Name: "restore", Role: schema.Role_ROLE_OPERATOR, TokenHash: keyOf("restore")}}})
	if office := r.OfficeOf(r.Worker(desk)); office.GetTerms() != "second" || !office.Lapsed || r.AccountByToken(contract.Hash(keyOf("hall"))) != nil {
		t.Errorf("after a restore the office is %v", office)
	}
	r.must("", &schema.Command{Op: &schema.Command_NewEpoch{NewEpoch: keyOf("secret")}})
	if r.HasLatestTerms(r.Account("hall")) || !r.must("hall", set).AgentTerms || !r.HasLatestTerms(r.Account("hall")) {
		t.Error("after a restore, the terms must be in doubt until the office sets them, even to the same")
	}
	if office := r.OfficeOf(r.Worker(stranger)); office != nil {
		t.Errorf("another owner's machine has the office %v", office)
	}
}

package ledger

import (
	"maps"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/lab/memstore"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// heed repeats a list from writes that the ledger lacks.
func (r *packRig) heed(list Revocations, epoch uint64) {
	for _, command := range r.CommandsToRepeat(list, epoch) {
		if err := schema.CheckCommand(marshal(command), r.RulesVersion()); err != nil {
			r.Fatal(err)
		}
		r.must(RepeatActor, command)
	}
}

func (r *packRig) goBackTo(backup memstore.Store) {
	var err error
	r.records = maps.Clone(backup)
	if r.Ledger, err = Load(DefaultRules(), r.records); err != nil {
		r.Fatal(err)
	}
}

func (r *packRig) setToken(name string, role schema.Role, hash []byte) {
	r.must("operator", &schema.Command{Op: &schema.Command_PutAccount{PutAccount: &schema.Account{Name: name, Role: role, TokenHash: hash}}})
}

func TestListsThatEndEveryOperatorLeaveTheLastAndRepeatTheRest(t *testing.T) {
	r := newPackRig(t)
	r.setToken("ann", schema.Role_ROLE_OPERATOR, keyOf("ann"))
	r.setToken("bob", schema.Role_ROLE_OPERATOR, keyOf("bob"))
	r.setToken("cy", schema.Role_ROLE_ANALYST, keyOf("cy"))
	backup := maps.Clone(r.records)
	r.setToken("ann", schema.Role_ROLE_OPERATOR, nil)
	r.setToken("cy", schema.Role_ROLE_ANALYST, nil)
	list := r.Revocations()
	r.goBackTo(backup)
	r.setToken("bob", schema.Role_ROLE_OPERATOR, nil)
	if r.heed(list, r.pool.Epoch); !canOperate(r.Account("ann")) || r.Account("cy").TokenHash != nil {
		t.Error(r.Accounts())
	}
}

func TestAListGivesNobodyAToken(t *testing.T) {
	r := newPackRig(t)
	r.setToken("ann", schema.Role_ROLE_OPERATOR, keyOf("ann"))
	r.setToken("bob", schema.Role_ROLE_OPERATOR, keyOf("bob"))
	r.heed(Revocations{Tokens: []*schema.Account{
		r.Account("ann"), {Name: "bob", TokenHash: keyOf("another bob")}, {Name: "cy", Role: schema.Role_ROLE_OPERATOR, TokenHash: keyOf("cy")},
	}}, r.pool.Epoch)
	if len(r.tokens) != 1 || !canOperate(r.Account("ann")) || !r.Account("bob").Lapsed {
		t.Error(r.Accounts())
	}
}

func TestAListFromThePastBansOnlyAMachineWhoseRecordIsLost(t *testing.T) {
	r := newPackRig(t)
	r.join("pardoned", 1)
	r.setToken("ann", schema.Role_ROLE_ANALYST, keyOf("ann"))
	r.heed(r.AsOfNow(Revocations{Machines: [][]byte{keyOf("pardoned"), keyOf("lost")}, Keys: [][]byte{keyOf("stranger")}}), r.pool.Epoch)
	if !r.KeyBanned(keyOf("lost")) || r.KeyBanned(keyOf("stranger")) || r.WorkerByKey(keyOf("pardoned")).Banned() || len(r.tokens) != 1 {
		t.Error(r.Revocations())
	}
}

// The figures are those that release 0.7.0 gives. Its coordinators would find one with others to be faulty.
func TestStampsLastAsLongAsTheirRules(t *testing.T) {
	r := newPackRig(t)
	r.pool.Rules = stampRules
	for _, hash := range [][]byte{keyOf("first"), keyOf("second"), nil} {
		r.setToken("ann", schema.Role_ROLE_ANALYST, hash)
	}
	for _, banned := range []bool{true, false, false} {
		r.must("", &schema.Command{Time: 7, Op: &schema.Command_KeyBan{KeyBan: &schema.KeyBan{PublicKey: keyOf("machine"), Banned: banned}}})
	}
	ann, bans := r.Account("ann"), r.pool.BanStamps
	if got := []int64{ann.TokenStamp, int64(ann.TokenEpoch), bans[0].Stamp, int64(len(r.pool.Pardons))}; !slices.Equal(got, []int64{3, 0, 8, 0}) {
		t.Error(got)
	}
	if r.must("", &schema.Command{Op: &schema.Command_RaiseRules{RaiseRules: schema.Version}}); r.pool.BanStamps != nil {
		t.Error("they outlast the rules")
	}
}

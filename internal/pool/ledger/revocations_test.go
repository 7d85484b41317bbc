package ledger

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/lab/memstore"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func (r *packRig) stamped() []*schema.Account {
	stamped, err := StampEarlierTokens(r.Accounts(), r.records)
	if err != nil {
		r.Fatal(err)
	}
	return stamped
}

// heed returns the list that a witness keeps in place of its own.
func (r *packRig) heed(list Revocations, now int64) Revocations {
	for _, command := range r.CommandsToRepeat(list, r.stamped()) {
		if err := schema.CheckCommand(marshal(command), r.RulesVersion()); err != nil {
			r.Fatal(err)
		}
		command.Time = now
		r.must(RepeatActor, command)
	}
	if r.RulesVersion() < 6 {
		return list
	}
	return r.Revocations(r.stamped())
}

func (r *packRig) goBackTo(backup memstore.Store) {
	var err error
	r.records = maps.Clone(backup)
	if r.Ledger, err = Load(DefaultRules(), r.records); err != nil {
		r.Fatal(err)
	}
}

func (r *packRig) setToken(name string, role schema.Role, hash []byte, now int64) {
	r.must("operator", &schema.Command{Time: now, Op: &schema.Command_PutAccount{PutAccount: &schema.Account{Name: name, Role: role, TokenHash: hash}}})
}

// The pool starts under the earlier rules. One witness always runs, and another shows its old list now and then.
func TestNoOrderOfRestoresRevivesAnEndedSecretOrDropsTheNewest(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r, random := newPackRig(t), rand.New(rand.NewPCG(seed, 0))
			r.pool.Rules = 5
			var steady, fitful Revocations
			var backups []memstore.Store
			var ended, revokedInvitations [][]byte
			newest, now := map[string][]byte{}, int64(1000)
			upgrade := func() {
				steady = r.heed(steady, now)
				r.must("", &schema.Command{Time: now, Op: &schema.Command_RaiseRules{RaiseRules: 6}})
				steady = r.heed(steady, now)
			}
			const upgradeAt = 15
			for step := range 60 {
				now += random.Int64N(2)
				name := fmt.Sprint(random.IntN(3))
				switch action := random.IntN(8); {
				case action < 3 || step == 0:
					if newest[name] != nil {
						ended = append(ended, newest[name])
					}
					if newest[name] = keyOf(fmt.Sprint(step)); action == 0 && r.Account(name).GetTokenHash() != nil {
						newest[name] = nil
					}
					r.setToken(name, schema.Role_ROLE_ANALYST, newest[name], now)
				case action == 3:
					revokedInvitations = append(revokedInvitations, r.inviteOrRevoke(random, now)...)
				case action == 4 || step <= upgradeAt || len(backups) == 0:
					backups = append(backups, maps.Clone(r.records))
				case action == 5:
					r.must("", &schema.Command{Time: now, Op: &schema.Command_Carry{Carry: &schema.Carried{Tokens: r.stamped()}}})
					fitful = r.heed(fitful, now)
				default:
					if r.goBackTo(backups[random.IntN(len(backups))]); random.IntN(2) == 0 {
						fitful = r.heed(fitful, now)
					}
				}
				if step >= upgradeAt {
					upgrade()
				}
				r.checkSecrets(step, ended, revokedInvitations, newest)
			}
		})
	}
}

func (r *packRig) checkSecrets(step int, ended, revokedInvitations [][]byte, newest map[string][]byte) {
	for _, hash := range ended {
		if account := r.AccountByToken(contract.Hash(hash)); account != nil {
			r.Fatalf("at step %d, an ended token of %q works", step, account.Name)
		}
	}
	for _, hash := range revokedInvitations {
		if invitation := r.invitation(hash); invitation != nil && !invitation.Revoked {
			r.Fatalf("at step %d, a revoked invitation works", step)
		}
	}
	for name, hash := range newest {
		if account := r.Account(name); account != nil && !bytes.Equal(account.TokenHash, hash) {
			r.Fatalf("at step %d, %q lacks its newest token", step, name)
		}
	}
}

func TestListsThatEndEveryOperatorLeaveTheLastAndRepeatTheRest(t *testing.T) {
	r := newPackRig(t)
	r.setToken("ann", schema.Role_ROLE_OPERATOR, keyOf("ann"), 1)
	r.setToken("bob", schema.Role_ROLE_OPERATOR, keyOf("bob"), 1)
	r.setToken("cy", schema.Role_ROLE_ANALYST, keyOf("cy"), 1)
	backup := maps.Clone(r.records)
	r.setToken("ann", schema.Role_ROLE_OPERATOR, nil, 2)
	r.setToken("cy", schema.Role_ROLE_ANALYST, nil, 2)
	list := r.Revocations(nil)
	r.goBackTo(backup)
	r.setToken("bob", schema.Role_ROLE_OPERATOR, nil, 3)
	if r.heed(list, 4); !canOperate(r.Account("ann")) || r.Account("cy").TokenHash != nil {
		t.Error(r.Accounts())
	}
}

func TestAnAnalystsTokenOpensNoOperatorsAccountOfTheSameName(t *testing.T) {
	r := newPackRig(t)
	r.setToken("ann", schema.Role_ROLE_OPERATOR, keyOf("ann"), 1)
	r.setToken("bob", schema.Role_ROLE_OPERATOR, keyOf("bob"), 1)
	r.heed(Revocations{Tokens: []*schema.Account{{Name: "bob", TokenHash: keyOf("another bob"), TokenStamp: 2}}}, 3)
	if canOperate(r.Account("bob")) {
		t.Error(r.Accounts())
	}
}

func (r *packRig) inviteOrRevoke(random *rand.Rand, now int64) (revoked [][]byte) {
	invitation := &schema.Invitation{Owner: "library", Hash: keyOf(fmt.Sprint(random.Uint64()))}
	if all := r.Invitations(); len(all) > 0 && random.IntN(2) == 0 {
		invitation.Hash, invitation.Revoked = all[random.IntN(len(all))].Hash, true
		revoked = append(revoked, invitation.Hash)
	}
	r.must("operator", &schema.Command{Time: now, Op: &schema.Command_PutInvitation{PutInvitation: invitation}})
	return revoked
}

func TestAListFromThePastBansOnlyAMachineWhoseRecordIsLost(t *testing.T) {
	r := newPackRig(t)
	r.join("pardoned", 1)
	r.heed(r.WithoutPardons(Revocations{Machines: [][]byte{keyOf("pardoned"), keyOf("lost")}, Keys: [][]byte{keyOf("stranger")}}), 2)
	if !r.KeyBanned(keyOf("lost")) || r.KeyBanned(keyOf("stranger")) || r.WorkerByKey(keyOf("pardoned")).Banned() {
		t.Error(r.Revocations(nil))
	}
}

func TestAListUndoesNoLaterPardonAndRepeatsALaterBan(t *testing.T) {
	for _, joined := range []bool{false, true} {
		r, key := newPackRig(t), keyOf("machine")
		if joined {
			r.join("machine", 1)
		}
		setBan := func(banned bool) Revocations { return r.setBan(key, banned, 2) } // all in one second
		isBannedAfter := func(list Revocations) bool {
			own := r.heed(list, 1)
			return len(own.Keys)+len(own.Machines) > 0
		}
		backup, first := maps.Clone(r.records), setBan(true)
		if r.goBackTo(backup); !isBannedAfter(first) {
			t.Fatal("the ban is not repeated")
		}
		if setBan(false); isBannedAfter(first) {
			t.Fatal("a late list undoes the pardon")
		}
		backup, second := maps.Clone(r.records), setBan(true)
		if reflect.DeepEqual(first, second) {
			t.Error("a witness would keep its list of the first ban")
		}
		if r.goBackTo(backup); !isBannedAfter(second) {
			t.Error("the second ban is not repeated")
		}
	}
}

// One witness is up throughout, and keeps the list that the pool gives it.
func TestNoOrderOfRestoresLiftsTheLastBan(t *testing.T) {
	for seed := range uint64(100) {
		random, r, key := rand.New(rand.NewPCG(seed, 0)), newPackRig(t), keyOf("machine")
		r.pool.Rules = 5
		r.Checkpoint(r.records)
		backups := []memstore.Store{maps.Clone(r.records)}
		if seed%2 == 0 {
			r.join("machine", 1)
		}
		raise := &schema.Command{Op: &schema.Command_RaiseRules{RaiseRules: schema.Version}}
		r.must("", raise)
		var list Revocations
		var banned bool
		for now := int64(2); now < 16; now++ {
			if random.IntN(2) == 0 {
				r.goBackTo(backups[random.IntN(len(backups))])
				list = r.heed(list, now)
				r.must("", raise)
			} else {
				banned = random.IntN(2) == 0
				r.setBan(key, banned, now)
			}
			if list = r.heed(list, now); banned && len(list.Keys)+len(list.Machines) == 0 {
				t.Fatalf("seed %d: at %d the machine is let in", seed, now)
			}
			backups = append(backups, maps.Clone(r.records))
		}
	}
}

func (r *packRig) setBan(key []byte, banned bool, now int64) Revocations {
	command := &schema.Command{Time: now, Op: &schema.Command_KeyBan{KeyBan: &schema.KeyBan{PublicKey: key, Banned: banned}}}
	if w := r.WorkerByKey(key); w != nil {
		command.Op = &schema.Command_Ban{Ban: &schema.Ban{Worker: uint32(w.ID()), Banned: banned}}
	}
	r.must("operator", command)
	return r.Revocations(nil)
}

func TestOnlyAPardonOfABannedMachineIsStamped(t *testing.T) {
	r := newPackRig(t)
	r.join("joined", 1)
	for _, key := range [][]byte{keyOf("joined"), keyOf("stranger")} {
		r.setBan(key, true, 2)
		if first, again := r.setBan(key, false, 2), r.setBan(key, false, 2); !reflect.DeepEqual(stampsByKey(first.BanStamps), stampsByKey(again.BanStamps)) {
			t.Error("each repeat takes its stamp further ahead of the clock, and of a later ban's")
		}
	}
}

func TestABanOfEarlierRulesStaysTheOldestWhenItIsRepeated(t *testing.T) {
	r, key := newPackRig(t), keyOf("machine")
	before := maps.Clone(r.records)
	r.setBan(key, true, 2)
	r.setBan(key, false, 5)
	pardoned := maps.Clone(r.records)
	r.goBackTo(before)
	list := r.heed(Revocations{Keys: [][]byte{key}}, 9)
	if r.goBackTo(pardoned); len(list.Keys) != 1 || len(r.heed(list, 10).Keys) > 0 {
		t.Error("the ban was not repeated, or has undone its pardon")
	}
}

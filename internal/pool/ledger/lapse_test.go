package ledger

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/lab/memstore"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A rightsRig grants and removes rights at random, goes back to earlier states, and knows what was last said of each right.
type rightsRig struct {
	*packRig
	random  *rand.Rand
	secrets int
	// works says for each right whether the ledger grants it. A removed one must not work, and a due one must.
	works        map[string]func() bool
	removed, due map[string]bool
	tokenOf      map[string]string
	backups      []memstore.Store
	// One witness keeps the newest list, unless a restore's disaster takes it too. Others show an old one at any time.
	lists   []keptList
	highest uint64
}

type keptList struct {
	Revocations
	epoch  uint64
	change AuditMark
}

var rigNames = []string{"ann", "bob", "cy"}

const rigJob, rigSet = 1, 2

func newRightsRig(t *testing.T, seed uint64) *rightsRig {
	r := &rightsRig{packRig: newPackRig(t), random: rand.New(rand.NewPCG(seed, 0)), works: map[string]func() bool{}}
	r.removed, r.due, r.tokenOf = map[string]bool{}, map[string]bool{}, map[string]string{}
	r.pool.Rules = 5 + uint32(seed%3)
	r.setToken("operator", schema.Role_ROLE_OPERATOR, keyOf("operator"))
	if err := r.submit("owner", rigJob); err != nil {
		t.Fatal(err)
	}
	set := &schema.Set{Id: rigSet, Analyst: "owner", Key: "study", Settings: &schema.Settings{}}
	r.do(&schema.Command{Op: &schema.Command_OpenSet{OpenSet: &schema.OpenSet{Set: set}}})
	for _, name := range rigNames {
		r.join(name, 1)
		machine := func() *Worker { return r.WorkerByKey(keyOf(name)) }
		r.works["vouching of "+name] = func() bool { return machine().Vouched() }
		r.works["group of "+name] = func() bool { return machine().Group() != "" }
		r.works["entry of "+name] = func() bool { return !machine().Banned() }
		r.works[fmt.Sprint("share of ", rigJob, name)] = func() bool { return slices.Contains(r.Job(rigJob).Settings().SharedWith, name) }
		r.works[fmt.Sprint("share of ", rigSet, name)] = func() bool { return slices.Contains(r.Set(rigSet).record.Settings.SharedWith, name) }
	}
	r.backups = append(r.backups, maps.Clone(r.records))
	return r
}

// do runs on a clock that jumps both ways, and never shows one time twice.
func (r *rightsRig) do(command *schema.Command) {
	r.Helper()
	command.Time = 1 + r.random.Int64N(1<<40)
	r.must("operator", command)
}

func (r *rightsRig) say(right string, granted bool) {
	r.due[right], r.removed[right] = granted, !granted
}

func (r *rightsRig) newSecret(kind string, works func(hash []byte) bool) (right string, hash []byte) {
	r.secrets++
	right = fmt.Sprint(kind, r.secrets)
	hash = keyOf(right)
	r.works[right] = func() bool { return works(hash) }
	r.say(right, true)
	return right, hash
}

func (r *rightsRig) newToken(name string) (hash []byte) {
	r.tokenOf[name], hash = r.newSecret("token ", func(hash []byte) bool { return r.AccountByToken(contract.Hash(hash)) != nil })
	return hash
}

func (r *rightsRig) invite(group string) *schema.Invitation {
	_, hash := r.newSecret("invitation ", func(hash []byte) bool { return CheckInvitation(r.invitation(hash), 0) == nil })
	invitation := &schema.Invitation{Hash: hash, Owner: "library", Group: group, MaxUses: 100}
	r.do(&schema.Command{Op: &schema.Command_PutInvitation{PutInvitation: invitation}})
	return invitation
}

func (r *rightsRig) grantOrRemove() {
	name, grants := rigNames[r.random.IntN(len(rigNames))], r.random.IntN(2) == 0
	w := r.WorkerByKey(keyOf(name))
	switch r.random.IntN(7) {
	case 0:
		if earlier := r.tokenOf[name]; earlier != "" {
			r.say(earlier, false)
		}
		account := &schema.Account{Name: name}
		if grants {
			account.TokenHash = r.newToken(name)
		}
		r.do(&schema.Command{Op: &schema.Command_PutAccount{PutAccount: account}})
	case 1:
		if right := fmt.Sprint("invitation ", r.random.IntN(r.secrets+1)); !grants && r.invitation(keyOf(right)) != nil {
			invitation := r.invitation(keyOf(right)).CloneVT()
			invitation.Revoked = true
			r.do(&schema.Command{Op: &schema.Command_PutInvitation{PutInvitation: invitation}})
			r.say(right, false)
		} else {
			r.invite("")
		}
	case 2:
		id, readers := uint64(rigJob+r.random.IntN(2)), []string(nil)
		for _, reader := range rigNames {
			if r.say(fmt.Sprint("share of ", id, reader), grants && reader == name); grants && reader == name {
				readers = append(readers, reader)
			}
		}
		r.do(&schema.Command{Op: &schema.Command_Configure{Configure: &schema.Configure{Job: id, Fields: []string{"shared_with"}, Settings: &schema.Settings{SharedWith: readers}}}})
	case 3:
		r.do(&schema.Command{Op: &schema.Command_Vouch{Vouch: &schema.Vouch{Worker: uint32(w.id), Vouched: grants}}})
		r.say("vouching of "+name, grants)
	case 4:
		r.do(&schema.Command{Op: &schema.Command_Ban{Ban: &schema.Ban{Worker: uint32(w.id), Banned: !grants}}})
		r.say("entry of "+name, grants)
	case 5:
		r.do(&schema.Command{Op: &schema.Command_Enrol{Enrol: &schema.Enrol{PublicKey: keyOf(name), InvitationHash: r.invite("harbour").Hash}}})
		r.say("group of "+name, true)
	case 6:
		if had := w.Unconfirmed().CloneVT(); w.AwaitsConfirmation() {
			r.do(&schema.Command{Op: &schema.Command_Confirm{Confirm: uint32(w.id)}})
			for right, isBack := range map[string]bool{"vouching of ": had.Vouched, "group of ": had.Group != "", "entry of ": had.Pardoned} {
				if isBack {
					r.say(right+name, true)
				}
			}
		}
	}
}

func (r *rightsRig) show(list keptList) {
	if has, _ := list.change.IsIn(r.records); has {
		list.Revocations = r.AsOfNow(list.Revocations)
	}
	r.heed(list.Revocations, list.epoch)
}

// goBack restores a backup, or accepts a rollback to it.
func (r *rightsRig) goBack() {
	newest, isRestore := r.lists[len(r.lists)-1], r.random.IntN(3) > 0
	r.goBackTo(r.backups[r.random.IntN(len(r.backups))])
	clear(r.due)
	for _, name := range rigNames { // leaving a group leaves no trace
		r.removed["group of "+name] = true
	}
	raise, epoch := &schema.Command{Op: &schema.Command_RaiseRules{RaiseRules: schema.Version}}, &schema.Command{Fork: &schema.Fork{}}
	epoch.Op = &schema.Command_NewEpoch{NewEpoch: keyOf(fmt.Sprint(r.random.Uint64()))}
	if !isRestore {
		r.do(raise)
		r.do(&schema.Command{ShownEpoch: r.highest, Op: &schema.Command_Halt{Halt: "rolled back"}})
		r.show(newest)
		r.do(epoch)
		for right := range r.works { // the pool keeps its last operator
			if r.isOperators(right) {
				r.removed[right] = false
			}
		}
		return
	}
	for right, works := range r.works {
		r.removed[right] = r.removed[right] || works() && !strings.HasPrefix(right, "entry")
	}
	r.do(&schema.Command{Op: &schema.Command_EndRights{EndRights: &schema.Account{Name: "restorer", Role: schema.Role_ROLE_OPERATOR, TokenHash: r.newToken("restorer")}}})
	epoch.Fork.After = r.highest
	r.do(epoch)
	r.do(raise)
	if witnessSurvives := r.random.IntN(2) == 0; witnessSurvives {
		r.show(newest)
		return
	}
	r.backups = nil // what only the witness knew cannot be held against a rollback
	for _, name := range rigNames {
		if r.WorkerByKey(keyOf(name)).BannedAt() == 0 { // so nothing tells of a ban, nor is there a pardon to end
			r.removed["entry of "+name] = false
		}
	}
	r.backups = append(r.backups, maps.Clone(r.records))
}

func (r *rightsRig) isOperators(right string) bool {
	return canOperate(r.AccountByToken(contract.Hash(keyOf(right))))
}

func (r *rightsRig) check(step int) {
	for right, works := range r.works {
		if r.removed[right] && works() || r.due[right] && !works() {
			r.Fatalf("at step %d, the %s works: %v", step, right, works())
		}
	}
}

func TestNoOrderOfRestoresBringsBackARightThatWasTakenAway(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := newRightsRig(t, seed)
			for step := range 80 {
				switch action := r.random.IntN(10); {
				case action < 6 || step == 0:
					r.grantOrRemove()
				case action < 8 || step < 15:
					r.backups = append(r.backups, maps.Clone(r.records))
				case action == 8:
					r.goBack()
				default:
					r.show(r.lists[r.random.IntN(len(r.lists))])
				}
				r.check(step)
				change, _ := LastAuditIn(r.records)
				r.lists, r.highest = append(r.lists, keptList{r.Revocations(), r.pool.Epoch, change}), r.pool.Epoch
			}
		})
	}
}

package pool

import (
	"fmt"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// office enrols an owner's trusted workers, who have each had some blocks confirmed.
func (r *rig) office(owner string, machines int, blocks uint32) (workers []*ledger.Worker) {
	for i := range machines {
		workers = append(workers, r.enrol(fmt.Sprint(owner, len(r.ids), "-", i), owner, false))
	}
	for _, w := range workers {
		r.ledger.Prime(w, blocks, 0)
	}
	return workers
}

// voteInTurn has workers vote on a new job's only shard, each drawn after the one before.
func (r *rig) voteInTurn(values []string, workers ...*ledger.Worker) {
	if err := r.submit(1); err != nil {
		r.t.Fatal(err)
	}
	for i, w := range workers {
		hash := answerOf(values[min(i, len(values)-1)]).Hash
		r.count(&schema.Vote{Worker: uint32(w.ID()), Job: r.job, Hash: hash[:], Value: &schema.Tail{}, Drawn: r.ledger.Pool().Applied})
	}
}

func (r *rig) catch(liar *ledger.Worker, honest []*ledger.Worker) {
	if r.voteInTurn([]string{"wrong", "right"}, append([]*ledger.Worker{liar}, honest...)...); r.ledger.Standing(liar) != ledger.Caught {
		r.t.Fatalf("%s is not caught", liar.Name())
	}
}

func (r *rig) witnesses() (workers []*ledger.Worker) {
	for _, name := range []string{"ann", "bob", "cy", "dee"} {
		workers = append(workers, r.office(name, 1, 100_000)...)
	}
	return workers
}

func TestAnOfficeKeepsItsTrustThroughOrdinaryFaults(t *testing.T) {
	r := newRig(t, ledger.DefaultRules())
	honest, office := r.witnesses(), r.office("office", 500, 100)
	for _, w := range office[:5] {
		r.catch(w, honest)
	}
	if got := r.ledger.Standing(office[499]); got != ledger.Trusted {
		t.Errorf("after 1%% of its machines were caught, the others are %s", got)
	}
	for _, w := range office[5:25] {
		r.catch(w, honest)
	}
	if got := r.ledger.Standing(office[499]); got != ledger.Novice {
		t.Errorf("after 5%% of its machines were caught, the others are %s", got)
	}
}

func TestBurntIdentitiesCostUntilWorkHasPaidForThem(t *testing.T) {
	r := newRig(t, ledger.DefaultRules())
	honest := r.witnesses()
	w := r.office("mal", 1, 0)[0]
	for burnt := int64(1); burnt <= 3; burnt++ {
		r.catch(w, honest)
		if w = r.office("Mal ", 1, 0)[0]; r.ledger.StreakNeeded(w) != 10*(1+burnt) {
			t.Fatalf("after %d burnt identities the next needs a streak of %d", burnt, r.ledger.StreakNeeded(w))
		}
	}
	blocks := 0
	for ; r.ledger.StreakNeeded(w) > 10 && blocks <= 6000; blocks++ {
		r.voteInTurn([]string{"right"}, w, honest[0], honest[1])
	}
	if blocks != 6000 {
		t.Errorf("three catches were paid off by %d blocks", blocks)
	}
}

func TestAnUpgradeMergesOwnersWhoDifferOnlyInSpelling(t *testing.T) {
	r := newRig(t, ledger.DefaultRules())
	r.ledger = ledger.New(r.rules)
	r.must(&schema.Command{Op: &schema.Command_Found{Found: &schema.Found{Secret: make([]byte, ledger.SecretBytes), Operator: &schema.Account{Name: "operator"}}}})
	r.must(&schema.Command{Op: &schema.Command_AddBlob{AddBlob: &schema.Blob{Hash: testKernel[:]}}})
	r.voteInTurn([]string{"right"}, r.enrol("one", "Alice", true), r.enrol("two", "alice", true))
	if r.ledger.Job(r.job).Unsettled() != 0 {
		t.Fatal("version 1 must count two owners, as it always did")
	}
	r.must(&schema.Command{Op: &schema.Command_RaiseRules{RaiseRules: 2}})
	r.reload()
	r.checkBooks()
	if third := r.enrol("three", "ALICE", true); r.ledger.Job(r.job).Unsettled() != 1 || third.Owner() != r.ledger.Worker(r.ids["two"]).Owner() {
		t.Errorf("%d shards are unsettled, and the newcomer's owner is %q", r.ledger.Job(r.job).Unsettled(), third.OwnerName())
	}
}

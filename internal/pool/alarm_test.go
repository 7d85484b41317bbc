package pool

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// outvoteAConfirmedLie does so on the job's first shard. The first two of the workers lie.
func (r *rig) outvoteAConfirmedLie(liar, friend string, honest ...string) {
	drawn := uint64(0)
	for _, name := range append([]string{liar, honest[0], friend}, honest[1:]...) {
		hash := answerOf("right").Hash
		if name == liar || name == friend {
			hash = answerOf("wrong").Hash
		}
		r.count(&schema.Vote{Worker: uint32(r.ids[name]), Job: r.job, Hash: hash[:], Value: &schema.Tail{}, Drawn: drawn})
		drawn = r.ledger.Pool().Applied
	}
}

// Six offices have more than eight machines, but four votes on every block would need all who are honest.
func TestTwoLiarsGetNoFourthVoteAskedOfAFewOffices(t *testing.T) {
	for _, group := range []string{"", "board"} {
		r := newRig(t, ledger.DefaultRules())
		for _, office := range []string{"eve", "mal", "ann", "bob", "cy", "dee"} {
			hash := contract.HashOf([]byte(office))
			r.must(&schema.Command{Op: &schema.Command_PutInvitation{PutInvitation: &schema.Invitation{Hash: hash[:], Owner: office, Group: group, MaxUses: 2}}})
			for _, name := range []string{office, office + "2"} {
				r.ids[name] = r.must(&schema.Command{Op: &schema.Command_Enrol{Enrol: &schema.Enrol{PublicKey: []byte(name), InvitationHash: hash[:], Name: name}}}).Worker
			}
		}
		for i := 0; i < 20 && group != ""; i++ {
			r.enrol(fmt.Sprint("outsider", i), "", true)
		}
		if r.run(64, rightly); r.finish() != nil {
			t.Fatal("the first job was not sealed")
		}
		if err := r.submit(16, "group="+group); err != nil {
			t.Fatal(err)
		}
		r.outvoteAConfirmedLie("eve", "mal", "ann", "bob", "cy", "dee")
		if r.settleWithout("eve", "mal"); r.finish() != nil {
			t.Fatal("the second job was not sealed")
		}
		r.setBanned("dee", true)
		r.setBanned("dee2", true)
		if r.ledger.Job(r.job).Unsettled() == 0 || !r.settleWithout("eve", "mal") {
			t.Errorf("group %q: three honest owners leave %d shards in doubt", group, r.ledger.Job(r.job).Unsettled())
		}
	}
}

// settleWithout has some offices give their leases back, and the others answer. It reports whether that settled the job in a minute.
func (r *rig) settleWithout(offices ...string) bool {
	for end := r.now + time.Minute; r.now < end; r.wait(200 * time.Millisecond) {
		if r.ledger.Job(r.job).Unsettled() == 0 && !r.ledger.Recounting() {
			r.checkBooks()
			return true
		}
		for _, w := range r.ledger.Workers() {
			for _, lease := range slices.Clone(r.holds[w.ID()]) {
				if slices.Contains(offices, strings.TrimSuffix(w.Name(), "2")) {
					r.release(w.ID(), lease.Span)
				} else {
					r.answerLease(w.ID(), lease, "right", 1)
				}
			}
		}
	}
	return false
}

func TestARecheckNeedsNoFourthVote(t *testing.T) {
	r := newSetRig(t)
	for name := range strings.FieldsSeq("dee eve mal fay gil hal ida") {
		r.enrol(name, "", true)
		r.compute(r.add("", name, 1), 1, "right", name, "ann", "bob") // so that it counts among the pool's voters
	}
	r.job = r.add("", "attacked", 2)
	r.outvoteAConfirmedLie("eve", "mal", "ann", "bob", "cy", "dee")
	r.compute(r.job, 2, "right", "ann", "bob", "cy", "dee", "fay", "gil")
	if !r.ledger.Job(r.job).Alarmed() || r.finish() != nil {
		t.Fatal("the job was not sealed on four votes")
	}
	if r.setBanned("dee", true); r.ledger.Job(r.job).Unsettled() > 0 {
		t.Error("three sound votes leave the seal in doubt")
	}
}

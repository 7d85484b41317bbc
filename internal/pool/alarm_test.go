package pool

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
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
		reply := func(w *ledger.Worker, _ dispatch.Lease) string {
			if strings.HasPrefix(w.Name(), "eve") || strings.HasPrefix(w.Name(), "mal") {
				return givesItBack
			}
			return "right"
		}
		if r.serveUntil(r.isSettled, time.Minute, reply); r.finish() != nil {
			t.Fatal("the second job was not sealed")
		}
		r.setBanned("dee", true)
		r.setBanned("dee2", true)
		if r.isSettled() || !r.serveUntil(r.isSettled, time.Minute, reply) {
			t.Errorf("group %q: three honest owners leave %d shards in doubt", group, r.ledger.Job(r.job).Unsettled())
		}
	}
}

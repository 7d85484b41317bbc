package ledger

import (
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func keyOf(name string) []byte {
	key := contract.HashOf([]byte(name))
	return key[:]
}

func (r *packRig) join(name string, time int64) *Worker {
	r.must("", &schema.Command{Op: &schema.Command_PutInvitation{PutInvitation: &schema.Invitation{Hash: keyOf(name), Owner: name, MaxUses: 1}}})
	id := r.must("", &schema.Command{Time: time, Op: &schema.Command_Enrol{Enrol: &schema.Enrol{PublicKey: keyOf(name), InvitationHash: keyOf(name)}}}).Worker
	return r.Worker(id)
}

func TestAfterARestoreNoNumberMeansAnotherMachine(t *testing.T) {
	named := map[uint32]string{}
	// Each pool is the same backup. The first is the original, and the last two were restored under version 3: by its own release, and by this one.
	for life, machines := range [][]string{{"ann", "bob"}, {"bob", "ann"}, {"cy", "bob"}, {"dee", "cy"}, {"eve", "dee"}} {
		r := newPackRig(t)
		r.join("early", 0)
		var fork *schema.Fork
		if life >= 3 {
			r.pool.Rules, r.pool.Epoch = 3, 1
		}
		if life != 3 {
			fork = new(schema.Fork)
		}
		if life > 0 {
			r.must("", &schema.Command{Time: 1000, Fork: fork, Op: &schema.Command_NewEpoch{NewEpoch: make([]byte, SecretBytes)}})
		}
		r.join(machines[0], 1000)
		r.must("", &schema.Command{Time: 1000, Op: &schema.Command_RaiseRules{RaiseRules: 4}})
		for _, name := range machines {
			w := r.join(name, 1000)
			if earlier := named[w.Number()]; earlier != "" && earlier != name || r.WorkerByNumber(w.Number()) != w {
				t.Errorf("in life %d, %s has the number %d of %q", life, name, w.Number(), earlier)
			}
			named[w.Number()] = name
		}
		if r.WorkerByNumber(1).OwnerName() != "early" || life > 0 && r.WorkerByNumber(2) != nil {
			t.Errorf("in life %d, a small number has changed its meaning", life)
		}
	}
}

package pool

import (
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// spoilVoters does to the index what 0.6.0 did after a restart: it lists no voters of a job, and page 0 for each.
func (r *rig) spoilVoters() {
	for key := range r.store {
		if strings.HasPrefix(key, "Xv") {
			r.store[key] = []byte{0}
		} else if strings.HasPrefix(key, "XV") {
			r.store[key] = nil
		}
	}
}

func TestAStartMendsTheVotersOfADisputedJob(t *testing.T) {
	l := newLife(t, 1, 5)
	j := l.link(nil, false)
	for j.Dispute() == nil || j.Unsettled() > 0 {
		l.settle(j, 0, "wrong")
		l.runToItsEnd(j)
	}
	l.checkStores()
	l.follower.spoilVoters()
	l.follower.load()
	l.follower.evict()
	l.must(&schema.Command{Op: &schema.Command_Configure{Configure: &schema.Configure{Job: j.ID(), Fields: []string{"name"}}}})
	l.checkStores()
}

func TestTheDigestShowsSpoiltVoters(t *testing.T) {
	r := sealedRig(t, 1, 3)
	sound := r.ledger.Digest(0)
	if r.spoilVoters(); r.ledger.Digest(0) == sound {
		t.Error("it is the same")
	}
}

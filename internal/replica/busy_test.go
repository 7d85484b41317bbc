package replica

import (
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tidepool-compute/tidepool/internal/tier"
)

// Entries that are committed together are applied as one batch, which a busy machine may take long over.
func TestALeaderThatAppliesItsLogSlowlyIsNotTakenToHang(t *testing.T) {
	tier.Long(t)
	const entries, eachTakes = 100, 200 * time.Millisecond
	g := startGroup(t, 3)
	leader := g.leader()
	var proposed atomic.Bool // until then acknowledgements are lost, so that one covers all the entries
	for _, m := range g.others(leader) {
		m.intercept(func(_ string, message Message, send func()) {
			if proposed.Load() || message.Raft.GetType() != pb.MsgAppResp {
				send()
			}
		})
	}
	term, all := leader.host().Status().Term, leader.ledger.count.Load()+entries
	leader.ledger.applyTakes.Store(int64(eachTakes))
	defer leader.ledger.applyTakes.Store(0)
	for number := range uint64(entries) {
		leader.host().Propose(numbered(number, 8), nil)
	}
	time.Sleep(eachTakes)
	proposed.Store(true)
	for leader.ledger.count.Load() < all {
		time.Sleep(eachTakes)
		if leader.host().Status().Term != term {
			t.Fatalf("the leader gave way with %d entries left", all-leader.ledger.count.Load())
		}
	}
}

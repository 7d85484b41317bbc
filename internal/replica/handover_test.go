package replica

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tidepool-compute/tidepool/internal/tier"
)

// A busyLedger takes a lock to apply, as the coordinator does.
type busyLedger struct {
	ledger
	lock *sync.Mutex
}

func (b *busyLedger) Apply(index uint64, entry []byte, w Writer) any {
	b.lock.Lock()
	defer b.lock.Unlock()
	return b.ledger.Apply(index, entry, w)
}

func TestBusyMachineIsNoReasonToHandOver(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	var lock sync.Mutex
	g := newGroup(t, 3, crashable)
	g.newMachine = func() (Machine, *ledger) { b := &busyLedger{lock: &lock}; return b, &b.ledger }
	g.start(g.members...)
	g.converge()
	n := g.leader().host().node
	lock.Lock()
	defer lock.Unlock()
	n.Propose(numbered(1, 8), nil)
	g.eventually("three seconds of waiting", func() (over bool) {
		n.locked(func() {
			if n.office.successor != 0 || n.raft.BasicStatus().LeadTransferee != 0 {
				t.Fatal("it hands over")
			}
			over = n.office.stalledTicks > 3*second || !n.leads()
		})
		return over
	})
}

func TestStalledStoreHandsOver(t *testing.T) { stallStore(t, 0) }

func TestStalledStoreHandsOverAgainIfItsSuccessorDoesNotStand(t *testing.T) { stallStore(t, 1) }

// stallStore loses the leader's first calls to a successor.
func stallStore(t *testing.T, lostCalls int) {
	healed := make(chan struct{})
	g, stalled, _ := startFailingGroup(t, func(op errorfs.Op) error {
		if strings.Contains(op.Path, storePrefix) {
			<-healed
		}
		return nil
	})
	n := stalled.host().node
	n.locked(func() {
		send := n.env.Send
		n.env.Send = func(address string, m Message) {
			if m.Raft.GetType() == pb.MsgTimeoutNow && lostCalls > 0 {
				lostCalls--
				return
			}
			send(address, m)
		}
	})
	for range 30 { // more than Pebble holds in memory
		stalled.host().Propose(numbered(0, 400_000), nil)
	}
	g.eventually("another leader", func() bool { return stalled.host().Status().Role == Follower })
	close(healed)
	g.converge()
}

// The leader reads its log under the lock that heartbeats need.
func TestCatchingUpReadsLittleAtATime(t *testing.T) {
	t.Parallel()
	var sinceSending, most atomic.Int64
	g := newGroup(t, 3, crashable)
	g.sizes.Keep = 64 << 20
	g.start(g.members...)
	g.converge()
	g.stop(g.members...)
	holder, other, straggler := g.members[0], g.members[1], g.members[2]
	g.start(holder, other)
	g.write(12, messageBytes)
	g.converge()
	g.stop(other)
	g.stop(holder)
	holder.cfg.FS = errorfs.Wrap(holder.cfg.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "/log/") {
			most.Store(max(most.Load(), sinceSending.Add(1)))
		}
		return nil
	}))
	g.start(holder)
	n := holder.host().node
	n.locked(func() {
		send := n.env.Send
		n.env.Send = func(address string, m Message) { sinceSending.Store(0); send(address, m) }
	})
	n.runnerIndex()
	most.Store(0)
	g.start(straggler)
	g.converge()
	if most.Load() > 6 {
		t.Errorf("it read %d entries in one step", most.Load())
	}
}

func TestADrainGoesOnIfTheSuccessorMissesItsCall(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, crashable)
	g.start(g.members...)
	g.converge()
	drained := g.leader()
	var missed atomic.Bool
	drained.intercept(func(_ string, message Message, send func()) {
		if message.Raft.GetType() != pb.MsgTimeoutNow || missed.Swap(true) {
			send()
		}
	})
	ctx, giveUp := context.WithTimeout(t.Context(), time.Minute)
	defer giveUp()
	must(t, drained.host().TransferLeadership(ctx))
}

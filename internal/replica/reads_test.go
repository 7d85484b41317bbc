package replica

import (
	"sync"
	"testing"
)

func TestAReadDoesNotWaitForEntriesThatNobodyHasBeenToldOf(t *testing.T) {
	t.Parallel()
	var lock sync.Mutex
	g := newGroup(t, 1, crashable)
	g.newMachine = func() (Machine, *ledger) { b := &busyLedger{lock: &lock}; return b, &b.ledger }
	g.start(g.members...)
	g.converge()
	n := g.leader().host().node
	lock.Lock()
	defer lock.Unlock()
	n.Propose(numbered(2, 8), nil)
	g.eventually("the entry is committed", func() (waits bool) {
		n.locked(func() { waits = n.dispatched == n.lastIndex })
		return waits
	})
	answer := make(chan error, 1)
	n.Read(func(err error) { answer <- err })
	g.eventually("the read is answered", func() bool { return len(answer) > 0 })
	must(t, <-answer)
}

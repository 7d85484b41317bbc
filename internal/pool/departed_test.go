package pool

import (
	"fmt"
	"math"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

func TestALeaderForgetsMachinesThatHaveLongGoneAndTakesThemBack(t *testing.T) {
	const machines, mostBytes = 5000, 100
	r, presence := newRig(t, ledger.DefaultRules()), dispatch.Presence{Capacity: dispatch.Capacity{Slots: 1, MemoryBytes: 1 << 30, DiskBytes: math.MaxUint32}}
	var workers []*ledger.Worker
	for i := range machines {
		workers = append(workers, r.enrol(fmt.Sprint("w", i), "", true))
	}
	r.lead()
	r.dispatcher.Start(r.now)
	before := heapBytes()
	for _, w := range workers {
		r.dispatcher.Attach(r.now, w, presence, nil)
		r.dispatcher.Detach(r.now, w.ID())
	}
	r.now += 2 * time.Hour
	r.wait(time.Second)
	if each := (heapBytes() - before) / machines; each > mostBytes {
		t.Errorf("each machine that has gone takes %d bytes", each)
	}

	r.dispatcher.Attach(r.now, workers[0], presence, nil)
	r.order("ana", 1, contract.PageBytes, 0)
	r.wait(time.Second)
	if r.checkBooks(); len(r.holds[workers[0].ID()]) == 0 {
		t.Error("one that is back gets no work")
	}
	runtime.KeepAlive(workers)
}

// Two who are left must not pass for a small pool, in which they could decide alone.
func TestTheOwnersOfForgottenMachinesStillCountForDays(t *testing.T) {
	const owners, staying, day = 12, 2, 24 * time.Hour
	r := newRig(t, ledger.DefaultRules())
	r.lead()
	for i := range owners {
		r.connection("attach", r.enrol(fmt.Sprint("w", i), "", false).ID())
	}
	r.dispatcher.Start(r.now)
	r.now += 4 * day
	for id := ledger.WorkerID(staying + 1); id <= owners; id++ {
		r.connection("detach", id)
	}
	job := r.order("ana", 1, contract.PageBytes, 0)
	for _, away := range []time.Duration{2 * time.Hour, 4 * day} {
		r.now += away
		r.wait(time.Second)
		if why := r.dispatcher.Waiting(job); strings.Contains(why, "other owners have left") != (away < day) {
			t.Errorf("after %v the job waits because %q", away, why)
		}
	}
}

func TestANewLeaderKnowsHowLongOwnersHaveBeenAway(t *testing.T) {
	const twoDays = "lead\nattach ann bob\nstart\nwork\nskip 48\nwork\n"
	for meanwhile, wantWaiting := range map[string]bool{"": false, "attach cy dee eve\ndetach cy dee eve\nwait 1\n": true} {
		s := scriptOf(t, "rule GambleLimit 0\ntrusted ann bob cy dee eve fay\nsubmit 1\n"+twoDays+meanwhile+twoDays+"work")
		if waits := s.ledger.Job(1).Unsettled() > 0; waits != wantWaiting {
			t.Errorf("after four days, with %q halfway, the job waits: %v", meanwhile, waits)
		}
	}
}

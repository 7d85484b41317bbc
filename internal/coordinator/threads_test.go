package coordinator

import (
	"crypto/rand"
	"io"
	"sync"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

func TestThreadsRunSideBySideUnlessOneIsAlone(t *testing.T) {
	var all threads
	cells, shared := []int{0, 1, 2, 3, 4}, map[int]int{}
	const forks = 200
	for fork := range forks {
		var begun sync.WaitGroup
		begun.Add(len(cells))
		all.fork(cells, func(cell int) {
			begun.Done()
			begun.Wait() // or it would hang
			if shared[cell] == 2*fork && cell%2 == 0 {
				for range 2 {
					all.alone()
					shared[cell]++
				}
			}
		})
	}
	if len(shared) != 3 || shared[0]+shared[2]+shared[4] != 3*2*forks {
		t.Errorf("the threads have written %v", shared)
	}
}

// A threadedRig has all of its cells on the leader, with a link for each, and applies all that is proposed in one turn.
type threadedRig struct {
	*rig
	proposing sync.Mutex
	links     []*Link
	// acknowledged counts the acknowledgements, and answered the answers.
	acknowledged, answered int
}

func (r *threadedRig) Propose(entry []byte, done func(any, error)) {
	r.proposing.Lock()
	defer r.proposing.Unlock()
	r.rig.Propose(entry, done)
}

func (r *threadedRig) frameFor(cell int, events ...*wire.Event) *wire.FromGateway {
	return &wire.FromGateway{Term: r.term, Since: r.core.runnerOf(cell).sinceOnWire(), Events: events, Reported: true}
}

// answerAll has each cell take the answers to all of its leases, and also use a view for which it must be alone.
func (r *threadedRig) answerAll(cells []int) {
	frames := make([]*wire.FromGateway, len(cells))
	for cell, link := range r.links {
		frames[cell] = r.frameFor(cell)
		for _, delivery := range link.Take().GetDeliveries() {
			event := &wire.Event{Session: delivery.Session}
			for _, lease := range delivery.Frame.GetLeases() {
				event.Answers = append(event.Answers, r.keys[event.Session].Sign(r.contract.Hash(), r.answer(lease, 1)))
			}
			frames[cell].Events = append(frames[cell].Events, event)
			r.answered, r.acknowledged = r.answered+len(event.Answers), r.acknowledged+len(delivery.Frame.GetAcks())
		}
	}
	r.core.inCells(cells, func(cell int) {
		r.core.Receive(r.links[cell], frames[cell])
		r.core.ledger.Set(testJob + 1)
	})
}

func TestCellsAsThreadsAcknowledgeEveryAnswerAndSeal(t *testing.T) {
	const shards, agents = 600, 60
	r, cells := &threadedRig{rig: newRig(t, shards, 1)}, []int{0, 1, 2, 3}
	for session := range uint64(agents) {
		r.join(session + 1)
	}
	r.do(&schema.Command{Op: &schema.Command_SetCells{SetCells: r.core.ledger.PlanCells(len(cells), 1)}})
	r.core.CloseLink(r.link)
	r.core.SetLog(r)
	r.core.config.Threads = true
	for _, cell := range cells {
		r.links = append(r.links, r.core.OpenCellLink(cell, func() {}))
		var hellos []*wire.Event
		for id := ledger.WorkerID(1); id <= agents; id++ {
			if r.core.ledger.CellOf(r.core.ledger.Worker(id)) == cell {
				hellos = append(hellos, &wire.Event{Session: uint64(id), Attach: hello(byte(id), 1)})
			}
		}
		r.core.Receive(r.links[cell], r.frameFor(cell, hellos...))
	}
	longestRun := 0
	for ticks := 0; r.job().Running() && ticks < 2000; ticks++ {
		r.answerAll(cells)
		r.core.TakeTurn(nil, func() {
			r.commit()
			longestRun = max(longestRun, len(r.core.unobserved))
		})
		r.tick()
	}
	if r.answerAll(cells); !r.job().Sealed() || r.acknowledged != r.answered || longestRun < len(cells) {
		t.Errorf("the job is %v, with %d of %d answers acknowledged and up to %d ballots observed at once", r.job().State(), r.acknowledged, r.answered, longestRun)
	}
}

func TestCellsThatAreSlowToBeginStillAwaitTheirReports(t *testing.T) {
	const cells = 4
	r := newRig(t, 600, 1)
	r.join(1)
	r.core.config.Random = slowReader{r.core.config.Random, func() { r.now += reportPatience / 2 }} // each runner takes a seed
	r.do(&schema.Command{Op: &schema.Command_SetCells{SetCells: r.core.ledger.PlanCells(cells, 1)}})
	r.tick()
	for cell := range cells {
		if r.core.runnerOf(cell).started {
			t.Errorf("cell %d gives out work before any gateway could report", cell)
		}
	}
}

type slowReader struct {
	io.Reader
	takeTime func()
}

func (s slowReader) Read(into []byte) (int, error) {
	s.takeTime()
	return s.Reader.Read(into)
}

func TestCellsBeginSideBySideInMidJob(t *testing.T) {
	const cells = 4
	r := newRig(t, 600, 1)
	for session := range uint64(20) {
		r.join(session + 1)
	}
	for session := range uint64(20) {
		for _, lease := range r.inbox(session + 1).Leases {
			r.reply(session+1, r.answer(lease, 1))
		}
	}
	r.tick()
	r.commit()
	r.core.config.Threads, r.core.config.Random = true, rand.Reader
	r.do(&schema.Command{Op: &schema.Command_SetCells{SetCells: r.core.ledger.PlanCells(cells, 1)}})
	for cell := range cells {
		if jobs := r.core.runnerOf(cell).dispatcher.Effort().Jobs; jobs != 1 || r.job().Blank() {
			t.Errorf("cell %d has taken up %d jobs, after %d runs", cell, jobs, r.job().Runs())
		}
	}
}

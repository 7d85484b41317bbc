package pool

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

type countingSource struct {
	rand.Source
	numbers int
}

func (s *countingSource) Uint64() uint64 {
	s.numbers++
	return s.Source.Uint64()
}

// When the leader's own commits are slow, no agent answers and every lease looks late.
func TestAFleetThatIsLateAsAWholeIsNotSearchedWithoutEnd(t *testing.T) {
	const agents, lateFor, numbersPerSample = 20_000, 10, 2
	r := newRig(t, DefaultRules())
	if err := r.submit(2 * agents); err != nil {
		t.Fatal(err)
	}
	r.lead()
	for i := range agents {
		r.connection("attach", r.enrol(fmt.Sprint("worker", i), "", true).ID)
	}
	r.dispatcher.Start(r.now)
	r.wait(100 * time.Millisecond)
	for _, w := range r.ledger.Workers()[:agents/10] {
		r.runAllBut(w.ID, 0)
	}

	source := &countingSource{Source: rand.NewPCG(1, 1)}
	r.dispatcher.random = rand.New(source)
	r.wait(lateFor * time.Second)
	if rate := source.numbers / numbersPerSample / lateFor; rate == 0 || rate > samplesPerSecond/4 {
		t.Errorf("draws took %d samples a second", rate)
	}
}

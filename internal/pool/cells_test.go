package pool

import (
	"errors"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

func TestAnswersAreTakenBeforeLeasesAreAdopted(t *testing.T) {
	const agents = 3000
	p := newThreadedPool(1, 1, agents, 1, 100_000)
	c := p.cells[0]
	for len(c.sent) < 2*agents {
		p.round(100)
	}
	leases := len(c.sent)
	p.reattach(agents)
	adoptedAtOnce := c.Effort().Tasks
	for _, l := range c.sent {
		if l.worker == agents && !c.Answer(p.now, l.worker, dispatch.Answer{Lease: l.Lease}).GetAwaited() {
			t.Error("the last agent's answer was not taken as that of a lease")
		}
	}
	steps, held := 1, 0
	for !c.AdoptSome(p.now) {
		steps++
	}
	for id := range ledger.WorkerID(agents) {
		_, count, _ := c.Presence(id + 1)
		held += count
	}
	if adoptedAtOnce > leases/2 || steps < 2 || held != leases-2 {
		t.Errorf("of %d leases, %d were adopted at once, and %d after %d steps", leases, adoptedAtOnce, held, steps)
	}
	if err := c.CheckBooks(); err != nil {
		t.Error(err)
	}
}

func TestAFollowersCommandsTakeEffectOnceAndInOrder(t *testing.T) {
	p := newThreadedPool(1, 3, 30, 1, 10)
	l := p.ledgers[0]
	give := func(cell int, run uint64) (since uint64) {
		table := l.Pool().Cells.CloneVT()
		table.Cells[cell].Holder, table.Cells[cell].Run = "c2", run
		l.Apply(l.Pool().Applied+1, &schema.Command{Op: &schema.Command_SetCells{SetCells: table}}, p)
		return l.Pool().Applied
	}
	send := func(since, number uint64, want error) {
		t.Helper()
		command := &schema.Command{Sender: &schema.Sender{Cell: 1, Since: since, Number: number}, Op: &schema.Command_ObjectFloor{ObjectFloor: 7}}
		if err := l.Apply(l.Pool().Applied+1, command, p).Err; !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
	first := give(1, 1)
	send(first, 2, ledger.ErrOutOfTurn)
	send(first, 1, nil)
	send(first, 1, ledger.ErrOutOfTurn)
	give(2, 1)
	send(first, 2, nil)
	second := give(1, 2)
	send(first, 3, ledger.ErrFenced)
	send(second, 1, nil)
	if l.Pool().ObjectFloor != 0 {
		t.Error("one cell has raised the floor above the objects that the others may be putting")
	}
}

func TestPlacesFollowFromThePoolsSecret(t *testing.T) {
	const count, cells = 1000, 4
	p := newThreadedPool(1, cells, count, 1, count)
	l := p.ledgers[0]
	places := func() (all [3][count]int) {
		for i := range count {
			all[0][i], all[1][i], all[2][i] = l.CellOf(l.Worker(ledger.WorkerID(i+1))), l.FirstHome(l.Job(1), reduce.Block{Start: uint64(i)}), l.CellToCheck(l.Job(1), i)
		}
		return all
	}
	before := places()
	l.Apply(l.Pool().Applied+1, &schema.Command{Op: &schema.Command_NewEpoch{NewEpoch: make([]byte, ledger.SecretBytes)}}, p)
	l.Apply(l.Pool().Applied+1, &schema.Command{Op: &schema.Command_SetCells{SetCells: l.PlanCells(cells, 1)}}, p)
	for kind, after := range places() {
		same := 0
		for i := range after {
			if after[i] == before[kind][i] {
				same++
			}
		}
		if same < 200 || same > 300 {
			t.Errorf("%d places of kind %d are the same under another secret, where chance leaves 250", same, kind)
		}
	}
}

package pool

import (
	"encoding/binary"
	"fmt"
	"math"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/heap"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A threadedPool has a ledger for each coordinator, and a goroutine for each cell. Its agents answer as fast
// as their cells can take it. It has no sockets, no Raft and no disk, and all its threads keep in step.
type threadedPool struct {
	ledgers []*ledger.Ledger
	cells   []*threadedCell
	now     time.Duration
	// longest adds up, for each kind of step, the time of its slowest thread.
	longest map[string]time.Duration
}

type threadedCell struct {
	*dispatch.Dispatcher
	number int
	ledger *ledger.Ledger
	// sent are its leases in order, and proposed its commands.
	sent     []sentLease
	proposed []*schema.Command
}

type sentLease struct {
	worker ledger.WorkerID
	dispatch.Lease
}

func (c *threadedCell) Lease(worker ledger.WorkerID, l dispatch.Lease) {
	c.sent = append(c.sent, sentLease{worker, l})
}

func (c *threadedCell) Propose(command *schema.Command) {
	command.Sender = &schema.Sender{Cell: uint32(c.number), Since: c.ledger.Cell(c.number).Since}
	c.proposed = append(c.proposed, command)
}

func (*threadedCell) Cancel(ledger.WorkerID, uint64, reduce.Block) {}
func (*threadedCell) Keep(uint64)                                  {}
func (*threadedCell) Begin(uint64) uint64                          { return math.MaxUint64 }
func (*threadedCell) Retire(uint64)                                {}

func (*threadedPool) Set(_, _ []byte)     {}
func (*threadedPool) Delete([]byte)       {}
func (*threadedPool) DeletePrefix([]byte) {}

func newThreadedPool(coordinators, cells, agents, jobs int, shards uint64) *threadedPool {
	p := &threadedPool{longest: map[string]time.Duration{}}
	kernel := contract.HashOf(nil)
	for range coordinators {
		l := ledger.New(ledger.DefaultRules())
		do := func(command *schema.Command) {
			if err := l.Apply(l.Pool().Applied+1, command, p).Err; err != nil {
				panic(err)
			}
		}
		do(&schema.Command{Op: &schema.Command_Found{Found: &schema.Found{Secret: kernel[:], Rules: schema.Version, Operator: &schema.Account{Name: "operator", Role: schema.Role_ROLE_OPERATOR, TokenHash: kernel[:]}}}})
		do(&schema.Command{Op: &schema.Command_AddBlob{AddBlob: &schema.Blob{Hash: kernel[:]}}})
		do(&schema.Command{Op: &schema.Command_PutInvitation{PutInvitation: &schema.Invitation{Hash: kernel[:], Owner: " ", OwnerEach: true, MaxUses: 1 << 30}}})
		for id := range uint32(agents) {
			do(&schema.Command{Op: &schema.Command_Enrol{Enrol: &schema.Enrol{PublicKey: binary.BigEndian.AppendUint32(nil, id), InvitationHash: kernel[:]}}})
			l.Prime(l.Worker(ledger.WorkerID(id+1)), 100, 1)
		}
		do(&schema.Command{Op: &schema.Command_SetCells{SetCells: l.PlanCells(cells, 1)}})
		for id := range uint64(jobs) {
			terms := &contract.Contract{Kernel: kernel, Seed: fmt.Sprint(id), Shards: shards, MemoryBytes: 1 << 20, Outputs: []contract.Output{{Name: "n", Type: contract.I64, Length: 1, Reduce: contract.Sum}}}
			do(&schema.Command{Op: &schema.Command_Submit{Submit: &schema.Submit{Order: &schema.Order{Id: id + 1, Analyst: fmt.Sprint(id), Contract: terms.Encode(), SubmittedKernel: kernel[:], MaxBlock: 1}}}})
		}
		p.ledgers = append(p.ledgers, l)
	}
	for number := range cells {
		p.cells = append(p.cells, &threadedCell{number: number, ledger: p.ledgers[number%coordinators]})
	}
	p.reattach(agents)
	p.start()
	return p
}

// atOnce gives each thread a core to itself, so its time is the same on a machine with too few.
func (p *threadedPool) atOnce(kind string, threads int, step func(thread int)) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	took := make([]time.Duration, threads)
	for thread := range threads {
		group.Go(func() error {
			began := time.Now()
			step(thread)
			took[thread] = time.Since(began)
			return nil
		})
	}
	_ = group.Wait()
	p.longest[kind] += slices.Max(took)
}

func (p *threadedPool) inEachCell(kind string, step func(*threadedCell)) {
	p.atOnce(kind, len(p.cells), func(cell int) { step(p.cells[cell]) })
}

// reattach gives each cell a new dispatcher, to which its agents report their leases.
func (p *threadedPool) reattach(agents int) {
	held := make([][]dispatch.Lease, agents+1)
	for _, c := range p.cells {
		for _, l := range c.sent {
			held[l.worker] = append(held[l.worker], l.Lease)
		}
	}
	p.inEachCell("attach", func(c *threadedCell) {
		c.Dispatcher = dispatch.New(c.ledger, c.number, dispatch.DefaultTuning(), [32]byte{byte(c.number)}, c)
		for id := 1; id <= agents; id++ {
			if w := c.ledger.Worker(ledger.WorkerID(id)); c.ledger.CellOf(w) == c.number {
				c.Attach(p.now, w, dispatch.Presence{Capacity: dispatch.Capacity{Slots: 1, MemoryBytes: 1 << 30, DiskBytes: 1 << 30}, Platform: "abcd"[id%4:]}, held[id])
			}
		}
	})
}

func (p *threadedPool) start() { p.inEachCell("adopt", func(c *threadedCell) { c.Start(p.now) }) }

// round has each cell answer some of its oldest leases, and all coordinators apply what comes of that.
func (p *threadedPool) round(answers int) (votes int) {
	p.now += 10 * time.Millisecond
	p.inEachCell("answer", func(c *threadedCell) {
		due, ballot := c.sent[:min(answers/len(p.cells), len(c.sent))], &schema.Votes{}
		c.sent = c.sent[len(due):]
		for _, l := range due {
			if v := c.Answer(p.now, l.worker, dispatch.Answer{Lease: l.Lease}); v != nil {
				v.Value, ballot.Votes = &schema.Tail{Data: []byte{1}}, append(ballot.Votes, v)
			}
		}
		c.Propose(&schema.Command{Op: &schema.Command_Votes{Votes: ballot}})
		c.Tick(p.now)
		c.Spent(time.Millisecond, 9*time.Millisecond)
	})
	var commands []*schema.Command
	for _, c := range p.cells {
		commands, c.proposed = append(commands, c.proposed...), nil
	}
	// A ballot is mostly its own cell's business, so the threads have even work only if they observe several at once.
	for len(commands) > 0 {
		count := 1
		for count < len(commands) && commands[0].GetVotes() != nil && commands[count].GetVotes() != nil {
			count++
		}
		votes, commands = votes+p.commit(commands[:count]), commands[count:]
	}
	return votes
}

func (p *threadedPool) commit(commands []*schema.Command) (votes int) {
	outcomes := make([][]ledger.Outcome, len(p.ledgers))
	p.atOnce("apply", len(p.ledgers), func(i int) {
		for _, command := range commands {
			outcomes[i] = append(outcomes[i], p.ledgers[i].Apply(p.ledgers[i].Pool().Applied+1, command, p))
		}
	})
	p.inEachCell("observe", func(c *threadedCell) {
		for i, command := range commands {
			c.Observe(p.now, command, outcomes[c.number%len(outcomes)][i])
		}
	})
	for _, command := range commands {
		votes += len(command.GetVotes().GetVotes())
	}
	return votes
}

// Under the race detector, this shows that no view of a running job writes.
func TestCellsShareOneLedgerAsThreads(t *testing.T) {
	const shards = 1000
	p := newThreadedPool(1, 4, 200, 2, shards)
	for range 200 {
		p.round(200)
	}
	for id := range uint64(2) {
		if j := p.ledgers[0].Job(id + 1); j.Accepted() != shards {
			t.Errorf("job %d has %d shards accepted", j.ID(), j.Accepted())
		}
	}
}

// BenchmarkCells gives the single votes a second of 400,000 agents on 60 jobs, by the clock and if each thread had a core.
func BenchmarkCells(b *testing.B) {
	const agents, answersInRound, warmUp, timed = 400_000, 4096, 1_000_000, 1_000_000
	go heap.KeepInHugePages(b.Context()) // as a coordinator does
	for _, shape := range [][2]int{{1, 1}, {1, 3}, {3, 3}, {1, 8}, {3, 9}, {3, 18}} {
		b.Run(fmt.Sprintf("coordinators=%d/cells=%d", shape[0], shape[1]), func(b *testing.B) {
			for b.Loop() {
				p := newThreadedPool(shape[0], shape[1], agents, 60, 2_000_000)
				run := func(least int) (votes float64) {
					for clear(p.longest); votes < float64(least); {
						votes += float64(p.round(answersInRound))
					}
					return votes
				}
				run(warmUp)
				began, path := time.Now(), 0.0
				votes := run(timed)
				b.ReportMetric(votes/time.Since(began).Seconds(), "votes/s")
				for kind, took := range p.longest {
					path += took.Seconds()
					b.ReportMetric(took.Seconds()*1e6/votes, "µs-"+kind)
				}
				b.ReportMetric(votes/path, "votes/s-with-cores")
				p.reattach(agents)
				p.start()
				b.ReportMetric(p.longest["attach"].Seconds(), "s-attach")
				b.ReportMetric(p.longest["adopt"].Seconds(), "s-adopt")
			}
		})
	}
}

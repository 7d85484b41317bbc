package coordinator

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/heap"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/internal/wait"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/reduce"
)

// An echoPool is a whole coordinator, with its log, store and clock. Its gateways have no sockets,
// and answer each lease at once. So it shows a leader's limit on a machine that has no cores for a fleet.
type echoPool struct {
	*Coordinator
	b     *testing.B
	ctx   context.Context
	terms *contract.Contract
}

func (p *echoPool) do(command *schema.Command) {
	if _, err := p.Do(p.ctx, command); err != nil {
		p.b.Fatal(err)
	}
}

func (p *echoPool) await(holds func(*ledger.Ledger) bool) {
	for held := false; !held; time.Sleep(TickInterval) {
		_ = p.Peek(func(l *ledger.Ledger, _ *dispatch.Dispatcher) error { held = holds(l); return nil })
	}
}

// enrol returns the agents' hellos, by cell.
func (p *echoPool) enrol(agents, cells int) [][]*wire.Hello {
	invitation := contract.HashOf(testInvitation)
	p.do(&schema.Command{Op: &schema.Command_PutInvitation{PutInvitation: &schema.Invitation{Hash: invitation[:], Owner: "v", OwnerEach: true, MaxUses: 1 << 30}}})
	var hellos []*wire.Hello
	for i := range uint64(agents) {
		greeting := hello(0, 1)
		binary.BigEndian.PutUint64(greeting.PublicKey, i)
		greeting.InvitationProof, greeting.Capacity.Slots = nil, []uint32{2, 4, 4, 8}[i%4]
		if agents < 1000 {
			greeting.Capacity.Slots = 16
		}
		hellos = append(hellos, greeting)
		p.propose(&schema.Command{Op: &schema.Command_Enrol{Enrol: &schema.Enrol{PublicKey: greeting.PublicKey, InvitationHash: invitation[:]}}})
	}
	var table *schema.Cells
	p.await(func(l *ledger.Ledger) bool { table = l.PlanCells(cells, 1); return l.WorkerCount() == agents })
	p.do(&schema.Command{Op: &schema.Command_SetCells{SetCells: table}})
	byCell := make([][]*wire.Hello, cells)
	p.locked(func() {
		for _, greeting := range hellos {
			cell := p.core.ledger.CellOf(p.core.ledger.WorkerByKey(greeting.PublicKey))
			byCell[cell] = append(byCell[cell], greeting)
		}
	})
	return byCell
}

func (p *echoPool) echo(cell int, hellos []*wire.Hello, attached func()) {
	var link *Link
	var keys []*wire.VoteKey
	frame := &wire.FromGateway{Reported: true}
	p.locked(func() {
		link = p.core.OpenCellLink(cell, func() {})
		frame.Term, frame.Since = p.core.runnerOf(cell).term, p.core.runnerOf(cell).sinceOnWire()
	})
	for session, greeting := range hellos {
		keys = append(keys, wire.DeriveVoteKey(*link.references.secret.Load(), greeting.PublicKey))
		frame.Events = append(frame.Events, &wire.Event{Session: uint64(session), Attach: greeting})
	}
	leaf, _ := reduce.Leaf(p.terms, 0, [][]byte{make([]byte, 64)})
	value, terms := leaf.Encode(), p.terms.Hash()
	hash := contract.HashOf(value)
	var receiving sync.WaitGroup
	p.receive(link, frame, link.check(nil, frame.Events), attached)
	for wait.For(p.ctx, wire.FrameGap) {
		var sent *wire.ToGateway
		p.stepper.doIn(cell, func() { sent = link.Take() })
		frame = &wire.FromGateway{Term: frame.Term, Since: frame.Since}
		for _, delivery := range sent.GetDeliveries() {
			for _, lease := range delivery.Frame.GetLeases() {
				answer := keys[delivery.Session].Sign(terms, &wire.Answer{Lease: lease, Hash: hash[:], Value: value, RunSeconds: 0.0001})
				frame.Events = append(frame.Events, &wire.Event{Session: delivery.Session, Answers: []*wire.Answer{answer}})
			}
		}
		findings := link.check(nil, frame.Events)
		receiving.Wait()
		receiving.Add(1)
		p.receive(link, frame, findings, receiving.Done)
	}
}

// BenchmarkRounds gives the single votes a second that a real leader takes in a new pool's first job.
func BenchmarkRounds(b *testing.B) {
	const shards, gateways = 400_000, 2
	heap.Allow(heap.Allowance{LeastBytes: 256 << 20, MostBytes: 1 << 30, LeastPercent: 25}) // as a coordinator does
	go heap.KeepInHugePages(b.Context())
	for _, shape := range [][2]int{{64, 1}, {20_000, 1}, {20_000, 4}, {40_000, 12}} {
		agents, cells := shape[0], shape[1]
		b.Run(fmt.Sprintf("agents=%d/cells=%d", agents, cells), func(b *testing.B) {
			quiet := slog.New(slog.DiscardHandler)
			c, err := Open(Config{
				Replica:    replica.Config{Name: "c1", Peers: map[string]string{"c1": "c1.invalid:1"}, Dir: b.TempDir(), Logger: quiet},
				SigningKey: ed25519.NewKeyFromSeed(make([]byte, 32)), Logger: quiet, Cells: CellPolicy{PerCoordinator: cells, LeastMachines: 1},
			})
			if err != nil {
				b.Fatal(err)
			}
			var running, attaching sync.WaitGroup
			defer running.Wait()
			ctx, stop := context.WithCancel(b.Context())
			defer stop()
			running.Go(func() { _ = c.Run(ctx) })
			kernel := contract.HashOf(nil)
			p := &echoPool{c, b, ctx, &contract.Contract{Kernel: kernel, Shards: shards, MemoryBytes: 1 << 20, Outputs: []contract.Output{{Name: "n", Type: contract.I64, Length: 8, Reduce: contract.Sum}}}}
			for c.host.Found() != nil {
				time.Sleep(TickInterval)
			}
			p.await((*ledger.Ledger).Founded)
			for cell, hellos := range p.enrol(agents, cells) {
				for some := range slices.Chunk(hellos, len(hellos)/gateways+1) {
					attaching.Add(1)
					running.Go(func() { p.echo(cell, some, attaching.Done) })
				}
			}
			attaching.Wait()
			p.do(&schema.Command{Op: &schema.Command_AddBlob{AddBlob: &schema.Blob{Hash: kernel[:]}}})
			b.ResetTimer()
			order := &schema.Order{Id: testJob, Analyst: "ana", Contract: p.terms.Encode(), SubmittedKernel: kernel[:], MaxBlock: 1}
			p.do(&schema.Command{Op: &schema.Command_Submit{Submit: &schema.Submit{Order: order}}})
			var votes float64
			p.await(func(l *ledger.Ledger) bool { votes = float64(l.Job(testJob).Runs()); return !l.Job(testJob).Running() })
			b.ReportMetric(votes/b.Elapsed().Seconds(), "votes/s")
			b.ReportMetric(votes/shards, "votes/shard")
		})
	}
}

package coordinator

import (
	"crypto/ed25519"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/heap"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// A flatOut is a leader that a large fleet offers more single votes than it can take. Unlike the fleet
// simulator it has next to no state of its own, so the processor's caches hold what a real leader's would.
type flatOut struct {
	core   *Core
	link   *Link
	random *rand.Rand
	// now goes by the votes, so that every run makes the same decisions.
	now       time.Duration
	proposals []heldProposal
	// due has, for each tick, the answers that reach the gateway then.
	due     map[time.Duration][]sentLease
	waiting []sentLease
	// spent is the real time of each kind of step that a leader takes under its lock.
	spent map[string]time.Duration
}

type sentLease struct {
	session, start uint64
	ticket         [38]byte
}

const flatOutVoteTime = 10 * time.Microsecond

func (f *flatOut) Propose(entry []byte, done func(any, error)) {
	f.proposals = append(f.proposals, heldProposal{entry, done})
}
func (*flatOut) Read(func(error))       {}
func (*flatOut) Status() replica.Status { return replica.Status{Term: 1} }
func (*flatOut) Set(_, _ []byte)        {}
func (*flatOut) Delete([]byte)          {}
func (*flatOut) DeletePrefix([]byte)    {}

func (f *flatOut) step(kind string, take func()) {
	began := time.Now()
	take()
	f.spent[kind] += time.Since(began)
}

// commit applies all but the newest few proposals.
func (f *flatOut) commit(left int) {
	for ; len(f.proposals) > left; f.proposals = f.proposals[1:] {
		next := f.proposals[0]
		command, _ := decodeCommand(next.entry)
		f.step("apply", func() { next.done(f.core.apply(f.core.ledger.Pool().Applied+1, command, f), nil) })
	}
}

func (f *flatOut) do(command *schema.Command) {
	f.core.Propose(command, nil)
	f.commit(0)
}

func newFlatOut(agents int) *flatOut {
	f := &flatOut{random: rand.New(rand.NewPCG(1, 1)), due: map[time.Duration][]sentLease{}, spent: map[string]time.Duration{}}
	f.core = NewCore(CoreConfig{
		Rules: ledger.DefaultRules(), Tuning: dispatch.DefaultTuning(), SigningKey: ed25519.NewKeyFromSeed(make([]byte, 32)),
		Uptime: func() time.Duration { return f.now }, Date: func() time.Time { return time.Unix(1e9, 0) },
		Random: rand.NewChaCha8([32]byte{}), Logger: slog.New(slog.DiscardHandler),
	})
	f.core.SetLog(f)
	f.link = f.core.OpenLink(func() {})
	f.core.Lead()
	f.commit(0)
	kernel, invitation := contract.HashOf(nil), contract.HashOf(testInvitation)
	f.do(&schema.Command{Op: &schema.Command_AddBlob{AddBlob: &schema.Blob{Hash: kernel[:]}}})
	f.do(&schema.Command{Op: &schema.Command_PutInvitation{PutInvitation: &schema.Invitation{Hash: invitation[:], Owner: "v", OwnerEach: true, MaxUses: 1 << 30}}})
	for session := range uint64(agents) {
		greeting := hello(0, 1)
		binary.BigEndian.PutUint64(greeting.PublicKey, session)
		greeting.InvitationProof, greeting.Capacity.Slots = wire.ProveInvitation(testInvitation, greeting.PublicKey), []uint32{2, 4, 4, 8}[session%4]
		f.core.Receive(f.link, &wire.FromGateway{Term: 1, Events: []*wire.Event{{Session: session, Attach: greeting}}})
		f.commit(0)
	}
	f.core.Receive(f.link, &wire.FromGateway{Term: 1, Reported: true})
	terms := &contract.Contract{Kernel: kernel, Shards: 2_000_000, MemoryBytes: 1 << 20, Outputs: []contract.Output{{Name: "n", Type: contract.I64, Length: 1, Reduce: contract.Sum}}}
	order := &schema.Order{Id: testJob, Analyst: "ana", Contract: terms.Encode(), SubmittedKernel: kernel[:], MaxBlock: 1}
	f.do(&schema.Command{Op: &schema.Command_Submit{Submit: &schema.Submit{Order: order}}})
	return f
}

// tick lets a tick's time pass, and returns how many votes it took.
func (f *flatOut) tick() (votes int) {
	f.now += TickInterval
	const looksPerVote = 40 // behind a busy leader, most lead to a forecast
	before := f.core.reign.dispatcher.Steps()
	f.step("tick", f.core.Tick)
	f.core.Spent(time.Duration(f.core.reign.dispatcher.Steps()-before)*flatOutVoteTime/looksPerVote, TickInterval*9/10)
	f.waiting = append(f.waiting, f.due[f.now]...)
	delete(f.due, f.now)
	for range TickInterval / (eventsAtOnce * flatOutVoteTime) {
		count := min(len(f.waiting), eventsAtOnce)
		f.answer(f.waiting[:count])
		f.waiting, votes = f.waiting[count:], votes+count
		f.commit(min(count, 1))
		f.takeLeases()
	}
	if f.now%time.Second == 0 {
		f.core.Checkpoint(f)
	}
	return votes
}

// answer skips the checks that a link's reader makes beside the lock.
func (f *flatOut) answer(leases []sentLease) {
	frame, findings := &wire.FromGateway{Term: 1}, make([]finding, len(leases))
	for i, l := range leases {
		lease := &wire.Lease{Block: &wire.Block{Job: testJob, Start: l.start}, Ticket: l.ticket[:]}
		answer := &wire.Answer{Lease: lease, Hash: make([]byte, 32), Value: []byte{1}, RunSeconds: 0.001}
		frame.Events = append(frame.Events, &wire.Event{Session: l.session, Answers: []*wire.Answer{answer}})
		key, t := f.link.references.find(l.session, testJob)
		findings[i] = finding{key: key, contract: t.contract, signed: true, valueMatchesHash: true, wellFormed: true}
	}
	f.step("receive", func() { f.core.receive(f.link, frame, findings) })
}

func (f *flatOut) takeLeases() {
	for _, delivery := range f.link.Take().GetDeliveries() {
		for _, lease := range delivery.Frame.Leases {
			at := f.now + time.Duration(5+f.random.IntN(3))*TickInterval
			f.due[at] = append(f.due[at], sentLease{delivery.Session, lease.Block.Start, [38]byte(lease.Ticket)})
		}
	}
}

// BenchmarkFlatOut times the leader's lock over the first 1,500,000 single votes of a new pool with 40,000 agents.
func BenchmarkFlatOut(b *testing.B) {
	go heap.KeepInHugePages(b.Context()) // as a coordinator does
	for b.Loop() {
		f, votes, all := newFlatOut(40_000), 0, 0.0
		clear(f.spent)
		for votes < 1_500_000 {
			votes += f.tick()
		}
		for kind, spent := range f.spent {
			each := spent.Seconds() * 1e6 / float64(votes)
			b.ReportMetric(each, "µs-"+kind+"/vote")
			all += each
		}
		b.ReportMetric(all, "µs/vote")
		b.ReportMetric(float64(votes)/float64(f.core.ledger.Job(testJob).Accepted()), "votes/accepted")
	}
}

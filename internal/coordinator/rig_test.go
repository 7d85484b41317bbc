package coordinator

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/lab/memstore"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/reduce"
)

const testJob = 7

var testInvitation = []byte("come in")

// A rig is a leading core with one gateway, over a log that commits only when told to.
type rig struct {
	*testing.T
	core     *Core
	link     *Link
	store    memstore.Store
	contract *contract.Contract

	now       time.Duration
	term      uint64
	index     uint64
	proposals []heldProposal
	// heard is what each session has been sent, and not yet looked at.
	heard  map[uint64][]*wire.ToAgent
	keys   map[uint64]*wire.VoteKey
	damage error
	// spoil, if set, may change what the keeper has made.
	spoil func(*keeper.Task, []keeper.Outcome)
}

type heldProposal struct {
	entry []byte
	done  func(any, error)
}

func (r *rig) Propose(entry []byte, done func(any, error)) {
	if len(entry) > replica.MaxEntryBytes {
		r.Fatalf("an entry has %d bytes", len(entry))
	}
	r.proposals = append(r.proposals, heldProposal{entry, done})
}

func (r *rig) Read(func(error)) { panic("the core never reads") }

func (r *rig) Status() replica.Status { return replica.Status{Term: r.term} }

// newRig returns a pool with a job whose shards each write a row of columns f64 sums.
func newRig(t *testing.T, shards uint64, columns uint32, changes ...func(*ledger.Rules)) *rig {
	rules := ledger.DefaultRules()
	for _, change := range changes {
		change(&rules)
	}
	r := &rig{T: t, store: memstore.Store{}, term: 1, heard: map[uint64][]*wire.ToAgent{}, keys: map[uint64]*wire.VoteKey{}}
	r.core = NewCore(CoreConfig{
		Rules: rules, Tuning: dispatch.DefaultTuning(), SigningKey: ed25519.NewKeyFromSeed(make([]byte, 32)),
		Uptime: func() time.Duration { return r.now }, Date: func() time.Time { return time.Unix(1e9, 0) },
		Random: rand.NewChaCha8([32]byte{}), Logger: slog.New(slog.DiscardHandler), OnDamage: func(err error) { r.damage = err },
	})
	r.core.SetLog(r)
	r.link = r.core.OpenLink(func() {})
	r.core.Lead()
	r.commit()
	r.core.Receive(r.link, &wire.FromGateway{Term: r.term, Reported: true})

	kernel, invitation := contract.HashOf(nil), contract.HashOf(testInvitation)
	r.contract = &contract.Contract{
		Kernel: kernel, Seed: "1", Shards: shards, MemoryBytes: 1 << 20,
		Outputs: []contract.Output{{Name: "sums", Type: contract.F64, Length: columns, Reduce: contract.Sum}},
	}
	r.do(&schema.Command{Op: &schema.Command_PutInvitation{
		PutInvitation: &schema.Invitation{Hash: invitation[:], Owner: "volunteer", OwnerEach: true, MaxUses: 100},
	}})
	r.do(&schema.Command{Op: &schema.Command_AddBlob{AddBlob: &schema.Blob{Hash: kernel[:]}}})
	r.do(&schema.Command{Op: &schema.Command_Submit{Submit: &schema.Submit{
		Order: &schema.Order{Id: testJob, Analyst: "ana", Contract: r.contract.Encode(), SubmittedKernel: kernel[:]},
	}}})
	return r
}

// job returns the rig's job, or the shorter one that has taken over from it.
func (r *rig) job() *ledger.Job {
	j := r.core.Ledger().Job(testJob)
	for j.StoppedAs() != 0 {
		j = r.core.Ledger().Job(j.StoppedAs())
	}
	return j
}

func (r *rig) do(command *schema.Command) {
	r.Helper()
	r.core.Propose(command, func(outcome ledger.Outcome) {
		if outcome.Err != nil {
			r.Fatalf("%v: %v", command, outcome.Err)
		}
	})
	r.commit()
}

func (r *rig) commit() {
	for len(r.proposals) > 0 {
		next := r.proposals[0]
		r.proposals = r.proposals[1:]
		r.index++
		next.done(r.core.Apply(r.index, next.entry, r.store), nil)
	}
}

// depose loses all that is not committed, as a leader does that is cut off.
func (r *rig) depose() {
	lost := r.proposals
	r.proposals = nil
	for _, proposal := range lost {
		proposal.done(nil, replica.ErrUnknown)
	}
	r.core.Follow()
}

func (r *rig) tick() {
	r.now += TickInterval
	r.core.Tick()
	for _, chore := range r.core.Chores() {
		chore.Run(r.ask)
		r.core.FinishChore(chore)
	}
	r.commit()
}

func (r *rig) ask(_ string, task *keeper.Task) func() ([]keeper.Outcome, error) {
	shelf, _ := r.core.config.Objects.(keeper.Objects)
	outcomes := keeper.Keeper{Store: r.store, Objects: shelf}.Do(task)
	if r.spoil != nil {
		r.spoil(task, outcomes)
	}
	return func() ([]keeper.Outcome, error) { return outcomes, nil }
}

func (r *rig) send(event *wire.Event) {
	if event.Attach != nil {
		r.keys[event.Session] = wire.DeriveVoteKey(r.core.Ledger().Pool().Secret, event.Attach.PublicKey)
	}
	r.core.Receive(r.link, &wire.FromGateway{Term: r.term, Events: []*wire.Event{event}})
}

// hello returns the greeting of one run of the agent with a key.
func hello(key byte, instance uint64, held ...*wire.Lease) *wire.Hello {
	public := bytes.Repeat([]byte{key}, 32)
	return &wire.Hello{
		Protocol: wire.Protocol, PublicKey: public, InvitationProof: wire.ProveInvitation(testInvitation, public), Instance: instance,
		Capacity: &wire.Capacity{Slots: 1, MemoryBytes: 1 << 30, DiskBytes: 1 << 30}, Held: held,
	}
}

func (r *rig) join(sessions ...uint64) {
	for _, session := range sessions {
		r.send(&wire.Event{Session: session, Attach: hello(byte(session), 1)})
		r.commit()
	}
}

// inbox returns, as one frame, all that a session has been sent since the last call.
func (r *rig) inbox(session uint64) *wire.ToAgent {
	for _, delivery := range r.link.Take().GetDeliveries() {
		r.heard[delivery.Session] = append(r.heard[delivery.Session], delivery.Frame)
	}
	all := new(wire.ToAgent)
	for _, frame := range r.heard[session] {
		data, _ := frame.MarshalVT()
		if err := all.UnmarshalVT(data); err != nil {
			r.Fatal(err)
		}
	}
	delete(r.heard, session)
	return all
}

// answer returns the answer to a lease on one shard that wrote the same number in every column.
func (r *rig) answer(lease *wire.Lease, number float64) *wire.Answer {
	row, _ := binary.Append(nil, binary.LittleEndian, slices.Repeat([]float64{number}, int(r.contract.Outputs[0].Length)))
	value, err := reduce.Leaf(r.contract, lease.Block.Start, [][]byte{row})
	if err != nil {
		r.Fatal(err)
	}
	encoded := value.Encode()
	hash := contract.HashOf(encoded)
	return &wire.Answer{Lease: lease, Hash: hash[:], Value: encoded}
}

func (r *rig) reply(session uint64, answer *wire.Answer) {
	r.send(&wire.Event{Session: session, Answers: []*wire.Answer{r.keys[session].Sign(r.contract.Hash(), answer)}})
}

// work has the sessions answer every lease with a number, until the job ends or ten seconds pass.
func (r *rig) work(number float64, sessions ...uint64) {
	for end := r.now + 10*time.Second; r.job().Running() && r.now < end; r.tick() {
		for _, session := range sessions {
			for _, lease := range r.inbox(session).Leases {
				r.reply(session, r.answer(lease, number))
			}
		}
	}
}

// wantAcks checks those of the first session.
func (r *rig) wantAcks(want ...wire.Ack_Outcome) {
	r.Helper()
	var got []wire.Ack_Outcome
	for _, ack := range r.inbox(1).Acks {
		got = append(got, ack.Outcome)
	}
	if !slices.Equal(got, want) {
		r.Fatalf("got acknowledgements %v, want %v", got, want)
	}
}

func (r *rig) wantRuns(want uint64) {
	r.Helper()
	if got := r.job().Runs(); got != want {
		r.Fatalf("the job has %d runs, want %d", got, want)
	}
}

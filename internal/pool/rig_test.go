package pool

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/lab/memstore"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A rig is a ledger, and perhaps a dispatcher, whose commands commit at once.
type rig struct {
	t          testing.TB
	ledger     *ledger.Ledger
	rules      ledger.Rules
	store      memory
	tuning     dispatch.Tuning
	dispatcher *dispatch.Dispatcher
	now        time.Duration

	job   uint64 // the one that steps are about
	ids   map[string]ledger.WorkerID
	holds map[ledger.WorkerID][]dispatch.Lease
	// issued has every lease that a worker was ever sent.
	issued    map[ledger.WorkerID][]dispatch.Lease
	sent      []string
	proposals []*schema.Command
	// mixed makes each worker a class of its own, so that any two may be a quorum.
	mixed bool
	// engines has workers say which they have. Those of the class "wazero" lack wasmtime, and those of "old" can be assigned none.
	engines bool
	// onApply, if set, sees each command before the ledger does.
	onApply func(*schema.Command)
	onLease func(ledger.WorkerID, dispatch.Lease)
}

// The first bytes of three kinds of the ledger's keys.
const jobKind, pageKind, archiveKind = 'j', 'p', 'h'

// dropIndex has the next start read all records and index them, as it does those of an earlier release.
func (r *rig) dropIndex() { delete(r.store, "C") }

var testKernel = contract.HashOf([]byte("kernel"))

func newRig(t testing.TB, rules ledger.Rules) *rig { return newRigAt(t, rules, schema.Version) }

// newRigAt founds a pool under a version of the rules.
func newRigAt(t testing.TB, rules ledger.Rules, version uint32) *rig {
	rules.Cache = ledger.Cache{}
	r := &rig{
		t: t, rules: rules, ledger: ledger.New(rules), store: memory{}, tuning: dispatch.DefaultTuning(),
		ids: map[string]ledger.WorkerID{}, holds: map[ledger.WorkerID][]dispatch.Lease{}, issued: map[ledger.WorkerID][]dispatch.Lease{},
	}
	r.must(&schema.Command{Op: &schema.Command_Found{Found: &schema.Found{Rules: version, Secret: make([]byte, ledger.SecretBytes), Operator: &schema.Account{Name: "operator"}}}})
	r.must(&schema.Command{Op: &schema.Command_AddBlob{AddBlob: &schema.Blob{Hash: testKernel[:]}}})
	return r
}

func (r *rig) apply(command *schema.Command) ledger.Outcome {
	command.Time = cmp.Or(command.Time, int64(r.now.Seconds()))
	if r.onApply != nil {
		r.onApply(command)
	}
	r.ledger.SetAside(r.aside)
	outcome := r.ledger.Apply(r.ledger.Pool().Applied+1, command, r.store)
	if r.dispatcher != nil {
		r.dispatcher.Observe(r.now, outcome)
	}
	return outcome
}

// aside checks that others could go on reading the ledger.
func (r *rig) aside(work func()) {
	shown := func() string {
		return fmt.Sprint(r.ledger.Digest(0), len(r.ledger.Jobs()), len(slices.Collect(r.ledger.Objects())), r.ledger.CheckBooks())
	}
	before := shown()
	if work(); shown() != before {
		r.t.Fatal("work that was set aside has changed what the ledger shows")
	}
}

func (r *rig) must(command *schema.Command) ledger.Outcome {
	outcome := r.apply(command)
	if outcome.Err != nil {
		r.t.Fatal(outcome.Err)
	}
	return outcome
}

func (r *rig) count(votes ...*schema.Vote) ledger.Outcome {
	return r.must(&schema.Command{Op: &schema.Command_Votes{Votes: &schema.Votes{Votes: votes}}})
}

func (r *rig) reload() {
	r.ledger.Checkpoint(r.store)
	r.load()
}

func (r *rig) load() {
	var err error
	if r.ledger, err = ledger.Load(r.rules, r.store); err != nil {
		r.t.Fatal(err)
	}
}

// rewriteJobs changes the stored records of all jobs, which is quicker than earning the change.
func (r *rig) rewriteJobs(change func(*schema.Job)) {
	r.ledger.Checkpoint(r.store)
	for key, value := range r.store {
		if job := new(schema.Job); key[0] == jobKind && job.UnmarshalVT(value) == nil {
			change(job)
			r.store[key], _ = job.MarshalVT()
		}
	}
	r.dropIndex()
	r.load()
}

func (r *rig) checkBooks() {
	err := r.ledger.CheckBooks()
	if err == nil && r.dispatcher != nil {
		err = r.dispatcher.CheckBooks()
	}
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) enrol(name, owner string, trusted bool) *ledger.Worker {
	invitation := contract.HashOf([]byte(name))
	r.must(&schema.Command{Op: &schema.Command_PutInvitation{PutInvitation: &schema.Invitation{Hash: invitation[:], Owner: cmp.Or(owner, name), MaxUses: 1}}})
	r.ids[name] = r.must(&schema.Command{Op: &schema.Command_Enrol{Enrol: &schema.Enrol{PublicKey: []byte(name), InvitationHash: invitation[:], Name: name}}}).Worker
	w := r.ledger.Worker(r.ids[name])
	if trusted {
		r.ledger.Prime(w, uint32(r.rules.TrustStreak), 0)
	}
	return w
}

func (r *rig) submit(shards uint64, options ...string) error {
	c := contract.Contract{
		Kernel: testKernel, Shards: shards, MemoryBytes: contract.PageBytes,
		// So large an output makes for few pages, each with several blocks.
		Outputs: []contract.Output{{Name: "map", Type: contract.I64, Length: contract.MaxOutputValues, Reduce: contract.Sum}},
	}
	order := &schema.Order{Id: uint64(len(r.ledger.Jobs()) + 1), Analyst: "analyst", Contract: c.Encode(), SubmittedKernel: testKernel[:]}
	for _, option := range options {
		switch option, value, _ := strings.Cut(option, "="); option {
		case "group":
			order.Group = value
		case "extends":
			order.Extends = r.job
		case "rests-on":
			order.RestsOn = []uint64{r.job}
		case "takes-a-minute":
			order.ShardSeconds = 60
		case "vouched":
			order.Vouched = true
		default:
			order.Assurance = schema.Assurance(schema.Assurance_value["ASSURANCE_"+strings.ToUpper(option)])
		}
	}
	err := r.apply(&schema.Command{Op: &schema.Command_Submit{Submit: &schema.Submit{Order: order}}}).Err
	if err == nil {
		r.job = order.Id
	}
	return err
}

// finish folds what it can of the job, and asks for it to end.
func (r *rig) finish() error { return r.finishWith(nil) }

func (r *rig) finishWith(root []byte) error {
	j, folds := r.ledger.Job(r.job), &schema.Folds{Job: r.job}
	for _, plan := range r.ledger.FoldPlans(j, math.MaxInt, math.MaxInt) {
		for _, piece := range plan.Pieces {
			if _, stored := r.store[string(ledger.PartKey(piece.Key, 0))]; !stored {
				r.t.Fatalf("the value of %v is not in the store", piece.Span)
			}
		}
		folds.Pages = append(folds.Pages, foldOf(j, plan))
	}
	r.apply(&schema.Command{Op: &schema.Command_Folds{Folds: folds}})
	version, _ := j.Complete()
	finish := &schema.Finish{Job: r.job, Version: version, Result: &schema.Result{Root: root}, Witness: witnessOf(j, j.KeptPieces(), root)}
	if !j.Screening() {
		key, text := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), []byte("seal")
		finish.Result.Seal, finish.PoolKey = slices.Concat(text, ed25519.Sign(key, text)), key.Public().(ed25519.PublicKey)
		hash := contract.HashOf(fmt.Append(nil, j.Order().RestsOn, j.Order().Extends)) // other inputs make another result
		finish.Result.Hash = hash[:]
		finish.Witness = witnessOf(j, j.KeptPieces(), root, finish.Result.Hash, j.Order().SubmittedKernel, text)
	}
	return r.apply(&schema.Command{Op: &schema.Command_Finish{Finish: finish}}).Err
}

// foldOf stands in for the keepers, and makes an empty value.
func foldOf(j *ledger.Job, plan ledger.Plan) *schema.Fold {
	return &schema.Fold{Page: uint32(j.PageOf(plan.Span.Start).Number()), Version: plan.Version, Witness: witnessOf(j, plan.Pieces)}
}

func witnessOf(j *ledger.Job, pieces []ledger.Piece, outputs ...[]byte) *schema.Witness {
	inputs := ledger.InputsHash(j.ContractHash(), pieces)
	word := ledger.Word(inputs, outputs...)
	return &schema.Witness{Inputs: inputs[:], Words: [][]byte{word[:], word[:]}}
}

func (r *rig) lead() {
	r.proposals = nil
	r.dispatcher = dispatch.New(r.ledger, r.tuning, [32]byte{byte(r.ledger.Pool().Applied)}, r)
}

func (r *rig) isAttached(id ledger.WorkerID) bool {
	_, _, attached := r.dispatcher.Presence(id)
	return attached
}

func (r *rig) connection(verb string, id ledger.WorkerID) {
	capacity := dispatch.Capacity{Slots: 1, MemoryBytes: math.MaxUint32, DiskBytes: math.MaxUint32}
	switch verb {
	case "attach":
		r.dispatcher.Attach(r.now, r.ledger.Worker(id), r.presence(id, capacity), slices.Clone(r.holds[id]))
	case "detach":
		r.dispatcher.Detach(r.now, id)
	case "pause":
		r.dispatcher.SetCapacity(r.now, id, dispatch.Capacity{})
	case "forget":
		r.holds[id] = nil
	}
}

func (r *rig) presence(id ledger.WorkerID, capacity dispatch.Capacity) dispatch.Presence {
	_, class, _ := strings.Cut(r.ledger.Worker(id).Name(), ".")
	p := dispatch.Presence{Capacity: capacity, Platform: class}
	if r.mixed {
		p.Platform = fmt.Sprint(id)
	}
	portable := quorum.EngineSet(0).With(quorum.Wazero).With(quorum.Interpreter)
	switch {
	case !r.engines:
	case class == "wazero":
		p.Engine, p.Engines = quorum.Wazero, portable
	case class == "old":
		p.Engine = quorum.Wasmtime
	default:
		p.Engine, p.Engines = quorum.Wasmtime, portable.With(quorum.Wasmtime)
	}
	return p
}

// engineOf returns the one that a worker runs a lease on.
func (r *rig) engineOf(id ledger.WorkerID, lease dispatch.Lease) quorum.Engine {
	return cmp.Or(lease.Engine, r.presence(id, dispatch.Capacity{}).Engine)
}

// answer uses the worker's latest ticket for the span, whether or not that lease has ended.
func (r *rig) answer(id ledger.WorkerID, span reduce.Block, value string, times int) {
	for _, lease := range slices.Backward(r.issued[id]) {
		if lease.Span == span {
			r.answerLease(id, lease, value, times)
			return
		}
	}
	r.t.Fatalf("%s was never leased %v, only %v", r.ledger.Worker(id).Name(), span, r.issued[id])
}

func (r *rig) answerLease(id ledger.WorkerID, lease dispatch.Lease, value string, times int) {
	answer := answerOf(value)
	if answer.Lease = lease; value == "times-out" {
		answer.Abstains, answer.Failure = true, &schema.Failure{Shard: &lease.Span.Start, Text: []byte("the shard ran out of time")}
	}
	r.letGo(id, lease.Job, lease.Span)
	var votes []*schema.Vote
	for range times {
		if v := r.dispatcher.Answer(r.now, id, answer); v != nil {
			v.Value, votes = &schema.Tail{}, append(votes, v)
		}
	}
	r.count(votes...)
}

func (r *rig) release(id ledger.WorkerID, span reduce.Block) {
	r.letGo(id, r.job, span)
	r.dispatcher.Release(r.now, id, r.job, span)
}

func (r *rig) letGo(id ledger.WorkerID, job uint64, span reduce.Block) {
	r.holds[id] = slices.DeleteFunc(r.holds[id], func(l dispatch.Lease) bool { return l.Job == job && l.Span == span })
}

func (r *rig) wait(duration time.Duration) {
	const tick = 50 * time.Millisecond
	for end := r.now + duration; r.now < end; {
		r.now += tick
		r.dispatcher.Tick(r.now)
		proposals := r.proposals
		r.proposals = nil
		for _, command := range proposals {
			r.apply(command)
		}
	}
}

func (r *rig) Lease(id ledger.WorkerID, lease dispatch.Lease) {
	if r.onLease != nil {
		r.onLease(id, lease)
	}
	r.write(id, "lease", lease.Span)
	if lease.Engine != quorum.NoEngine {
		r.sent[len(r.sent)-1] += fmt.Sprint(" on ", lease.Engine)
		if p, _, _ := r.dispatcher.Presence(id); !p.Engines.Has(lease.Engine) {
			r.t.Fatalf("worker %d is assigned %v, which it lacks", id, lease.Engine)
		}
	}
	r.letGo(id, lease.Job, lease.Span)
	r.holds[id], r.issued[id] = append(r.holds[id], lease), append(r.issued[id], lease)
}

func (r *rig) Cancel(id ledger.WorkerID, job uint64, span reduce.Block) {
	r.write(id, "cancel", span)
	r.letGo(id, job, span)
}

func (r *rig) write(id ledger.WorkerID, what string, span reduce.Block) {
	if !r.isAttached(id) {
		r.t.Fatalf("a %s for worker %d, which is not attached", what, id)
	}
	r.sent = append(r.sent, fmt.Sprintf("to %s: %s %v", r.ledger.Worker(id).Name(), what, span))
}

func (*rig) Keep(uint64)         {}
func (*rig) Begin(uint64) uint64 { return math.MaxUint64 }
func (*rig) Retire(uint64)       {}

func (r *rig) Propose(command *schema.Command) { r.proposals = append(r.proposals, command) }

// memory is a store.
type memory = memstore.Store

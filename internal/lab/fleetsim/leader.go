package fleetsim

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// checkpointTicks is the number of ticks from one checkpoint to the next.
const checkpointTicks = 500

// leader does for the rules what a coordinator does.
type leader struct {
	sim        *Sim
	ledger     *ledger.Ledger
	dispatcher *dispatch.Dispatcher // nil during an election
	store      Store
	term       int
	ticks      int

	// What waits for the next commit. Analysts and agents repeat their requests until they are in the log.
	votes      []*schema.Vote
	proposals  []*schema.Command
	requests   []request
	committing bool

	running []*sealing
}

type request struct {
	command *schema.Command
	then    func(ledger.Outcome)
}

var kernel = contract.HashOf([]byte("kernel"))

// invitationOf returns the hash of an office's invitation. Office 0 is all who have their own owner.
func invitationOf(office int) []byte {
	hash := contract.HashOf(fmt.Append(nil, "invitation ", office))
	return hash[:]
}

func newLeader(s *Sim) *leader {
	l := &leader{sim: s, ledger: ledger.New(s.config.Rules)}
	if s.config.Durable {
		l.store = Store{}
	}
	secret := l.secret()
	for _, command := range []*schema.Command{
		{Op: &schema.Command_Found{Found: &schema.Found{Rules: schema.Version, Secret: secret[:], Operator: &schema.Account{Name: "operator"}}}},
		{Op: &schema.Command_AddBlob{AddBlob: &schema.Blob{Hash: kernel[:]}}},
	} {
		mustSucceed(l.apply(command))
	}
	for office := range s.config.Fleet.Offices.Count + 1 {
		invitation := &schema.Invitation{Hash: invitationOf(office), Owner: fmt.Sprint("office-", office), OwnerEach: office == 0, MaxUses: math.MaxUint32}
		mustSucceed(l.apply(&schema.Command{Op: &schema.Command_PutInvitation{PutInvitation: invitation}}))
	}
	l.dispatcher = dispatch.New(l.ledger, s.config.Tuning, l.secret(), l)
	return l
}

func mustSucceed(outcome ledger.Outcome) {
	if outcome.Err != nil {
		panic(outcome.Err)
	}
}

func (l *leader) secret() (secret [32]byte) {
	binary.BigEndian.PutUint64(secret[:], l.sim.random.Uint64())
	return secret
}

func (l *leader) apply(command *schema.Command) ledger.Outcome {
	outcome := l.ledger.Apply(l.ledger.Pool().Applied+1, command, l.store)
	if l.dispatcher != nil {
		l.dispatcher.Observe(l.sim.now, command, outcome)
	}
	return outcome
}

// Do puts a command in the log, as an analyst or operator would.
func (s *Sim) Do(command *schema.Command) { s.leader.request(command, func(ledger.Outcome) {}) }

func (l *leader) request(command *schema.Command, then func(ledger.Outcome)) {
	l.requests = append(l.requests, request{command, then})
	l.commit()
}

// commit starts what is waiting on its way to the log, unless something is on its way already.
func (l *leader) commit() {
	if l.committing || l.dispatcher == nil || len(l.votes)+len(l.proposals)+len(l.requests) == 0 {
		return
	}
	votes, proposals, requests, term := l.votes, l.proposals, len(l.requests), l.term
	l.votes, l.proposals, l.committing = nil, nil, true
	l.sim.After(l.sim.config.Delays.Commit, func() {
		if l.term != term {
			return
		}
		l.countVotes(votes)
		for _, command := range proposals {
			l.apply(command)
		}
		for _, r := range l.requests[:requests] {
			r.then(l.apply(r.command))
		}
		l.requests, l.committing = l.requests[requests:], false
		l.advanceSealing()
		l.commit()
	})
}

func (l *leader) countVotes(votes []*schema.Vote) {
	if len(votes) == 0 {
		return
	}
	outcome := l.apply(&schema.Command{Op: &schema.Command_Votes{Votes: &schema.Votes{Votes: votes}}})
	for i, v := range votes {
		kind := ackMessage
		if slices.Contains(outcome.NeedValue, i) {
			kind = resendMessage
		}
		lease := dispatch.Lease{Job: v.Job, Span: reduce.Block{Start: v.Start, Level: uint8(v.Level)}}
		l.sim.machine(ledger.WorkerID(v.Worker)).send(kind, lease, nil)
	}
}

// FailOver kills the leader. What it had not committed is lost, and after an election another leads.
func (s *Sim) FailOver() {
	l := s.leader
	if l.dispatcher == nil {
		return
	}
	l.term++
	l.dispatcher, l.votes, l.proposals, l.committing = nil, nil, nil, false
	for _, m := range s.machines {
		m.attached, m.inbox = false, nil
	}
	s.After(s.config.Delays.Election, l.takeOver)
}

func (l *leader) takeOver() {
	s := l.sim
	if l.store != nil {
		l.ledger.Checkpoint(l.store)
		var err error
		if l.ledger, err = ledger.Load(s.config.Rules, l.store); err != nil {
			panic(err)
		}
	}
	l.dispatcher = dispatch.New(l.ledger, s.config.Tuning, l.secret(), l)
	for _, m := range s.machines {
		if !m.silent && l.ledger.Worker(m.id) != nil {
			m.connect()
		}
	}
	l.dispatcher.Start(s.now)
	for _, j := range l.running {
		j.busy = false
	}
	l.commit()
}

func (l *leader) enrol(m *machine) {
	key := binary.BigEndian.AppendUint32(nil, uint32(m.id))
	command := &schema.Command{Op: &schema.Command_Enrol{Enrol: &schema.Enrol{PublicKey: key, InvitationHash: invitationOf(m.Office)}}}
	if l.sim.now > 0 {
		l.request(command, func(ledger.Outcome) { m.connect() })
		return
	}
	mustSucceed(l.apply(command))
	if l.sim.config.Warm && m.everRight() {
		l.warmUp(m)
	}
	m.connect()
}

// warmUp writes the record that earlier jobs would have left, which is far cheaper than running them.
func (l *leader) warmUp(m *machine) {
	const blocks = 100
	l.ledger.Prime(l.ledger.Worker(m.id), blocks, m.Speed)
}

func (l *leader) attach(m *machine, held []dispatch.Lease) {
	l.dispatcher.Attach(l.sim.now, l.ledger.Worker(m.id), m.presence(), held)
}

func (l *leader) detach(m *machine) { l.dispatcher.Detach(l.sim.now, m.id) }

func (l *leader) setCapacity(m *machine) {
	l.dispatcher.SetCapacity(l.sim.now, m.id, m.presence().Capacity)
}

func (l *leader) loading(m *machine, lease dispatch.Lease, loading bool) {
	l.dispatcher.Progress(l.sim.now, m.id, lease.Job, lease.Span, 0, loading)
}

func (l *leader) release(m *machine, lease dispatch.Lease) {
	l.dispatcher.Release(l.sim.now, m.id, lease.Job, lease.Span)
}

// someValue stands for every value, since the ledger reads none.
var someValue = &schema.Tail{Data: []byte{0}}

func (l *leader) answer(m *machine, answer dispatch.Answer) {
	v := l.dispatcher.Answer(l.sim.now, m.id, answer)
	if v == nil {
		panic(fmt.Sprintf("worker %d's ticket for %v was refused", m.id, answer.Lease.Span))
	}
	v.Value = someValue
	l.votes = append(l.votes, v)
	l.commit()
}

func (l *leader) submit(j *Job) {
	c := contract.Contract{
		Kernel: kernel, Shards: j.Shards, MemoryBytes: contract.PageBytes,
		Outputs: []contract.Output{{Name: "loss", Type: contract.I64, Length: 682, Reduce: contract.Sum}},
	}
	if j.InputBytes > 0 {
		hash := contract.HashOf(fmt.Append(nil, "input ", j.ID))
		c.Inputs = []contract.Input{{Name: "terrain", Hash: hash, Size: j.InputBytes}}
		l.sim.Do(&schema.Command{Op: &schema.Command_AddBlob{AddBlob: &schema.Blob{Hash: hash[:]}}})
	}
	order := &schema.Order{
		Id: j.ID, Analyst: j.Analyst, Contract: c.Encode(), SubmittedKernel: kernel[:], Assurance: j.Assurance, MaxBlock: j.MaxBlock, Vouched: j.Vouched,
	}
	l.request(&schema.Command{Op: &schema.Command_Submit{Submit: &schema.Submit{Order: order}}}, func(outcome ledger.Outcome) {
		mustSucceed(outcome)
		l.running = append(l.running, &sealing{Job: j})
	})
}

func (l *leader) tick() {
	if l.dispatcher == nil {
		return
	}
	l.dispatcher.Tick(l.sim.now)
	l.advanceSealing()
	if l.ticks++; l.ticks%checkpointTicks == 0 {
		l.ledger.Checkpoint(l.store)
	}
}

// Lease implements [dispatch.Outbox].
func (l *leader) Lease(id ledger.WorkerID, lease dispatch.Lease) {
	l.attached(id).send(leaseMessage, lease, nil)
}

// Cancel implements [dispatch.Outbox].
func (l *leader) Cancel(id ledger.WorkerID, job uint64, span reduce.Block) {
	l.attached(id).send(cancelMessage, dispatch.Lease{Job: job, Span: span}, nil)
}

func (l *leader) attached(id ledger.WorkerID) *machine {
	m := l.sim.machine(id)
	if !m.attached {
		panic(fmt.Sprintf("the dispatcher wrote to worker %d, which is not attached", id))
	}
	return m
}

// Retire implements [dispatch.Outbox].
func (*leader) Retire(uint64) {}

// Propose implements [dispatch.Outbox].
func (l *leader) Propose(command *schema.Command) {
	l.proposals = append(l.proposals, command)
	l.commit()
}

func (l *leader) afterInTerm(delay time.Duration, act func()) {
	term := l.term
	l.sim.After(delay, func() {
		if l.term == term {
			act()
		}
	})
}

package fleetsim

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/draw"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// An oversight checks the trust rules from outside, at every lease, acknowledgement and log entry. It keeps
// its own record of those, reads every ticket, and panics when a rule is broken. A nil one checks nothing.
type oversight struct {
	sim     *Sim
	tickets *draw.Tickets
	jobs    map[uint64]map[reduce.Block]*blockRecord
	results map[uint64][]byte
}

type blockRecord struct {
	// answers has the hashes that machines have sent. Those that were probed get acknowledgements of what is no vote.
	answers map[string]bool
	probed  map[ledger.WorkerID]bool
	votes   []loggedVote
	// drawer has drawn candidates that could make a pair with its first vote.
	drawer *dispatch.Dispatcher
	// drawn has the last such ticket of each. A later leader sends that again to a machine which still holds it, and that is no draw.
	drawn map[ledger.WorkerID]draw.Purpose
	// seats has the machine of each owner on its panel, which was drawn at seatedAt and is settled by so many.
	seats    map[uint32]ledger.WorkerID
	seatedAt time.Duration
	panel    int
}

type loggedVote struct {
	worker       ledger.WorkerID
	hash         string
	index, drawn uint64
}

func newOversight(s *Sim) *oversight {
	return &oversight{s, draw.NewTickets(s.Ledger().Pool().Secret), map[uint64]map[reduce.Block]*blockRecord{}, map[uint64][]byte{}}
}

func (o *oversight) violate(format string, args ...any) {
	panic(fmt.Sprintf("seed %d, at %v: ", o.sim.config.Fleet.Seed, o.sim.now) + fmt.Sprintf(format, args...))
}

func (o *oversight) block(job uint64, span reduce.Block) *blockRecord {
	if o.jobs[job] == nil {
		o.jobs[job] = map[reduce.Block]*blockRecord{}
	}
	if o.jobs[job][span] == nil {
		o.jobs[job][span] = &blockRecord{answers: map[string]bool{}, probed: map[ledger.WorkerID]bool{}, drawn: map[ledger.WorkerID]draw.Purpose{}}
	}
	return o.jobs[job][span]
}

func (o *oversight) purposeOf(m *machine, lease dispatch.Lease) draw.Purpose {
	purpose, _ := o.tickets.Open(lease.Ticket, uint32(m.id), lease.Job, lease.Span)
	return purpose
}

func (o *oversight) lease(m *machine, lease dispatch.Lease) {
	if o == nil {
		return
	}
	l, b, purpose := o.sim.Ledger(), o.block(lease.Job, lease.Span), o.purposeOf(m, lease)
	switch {
	case purpose.Panel() > 0:
		o.seat(m, b, purpose.Panel())
	case purpose.Drawn == 0 || purpose.IsProbe():
	case len(b.votes) == 0 || purpose.Drawn < b.votes[0].index || purpose.Drawn > l.Pool().Applied:
		o.violate("worker %d was drawn for %v before its vote was committed", m.id, lease.Span)
	case len(b.votes) == 1 && purpose.Spent < math.MaxUint16 && b.drawn[m.id] != purpose:
		b.drawn[m.id] = purpose
		if cmp.Or(b.drawer, o.sim.Dispatcher()) != o.sim.Dispatcher() {
			o.violate("%v has had its budget twice", lease.Span)
		}
		b.drawer = o.sim.Dispatcher()
	}
}

// seat requires a block's seats to be given at one moment, before any vote, and to different owners. One may be sent again.
func (o *oversight) seat(m *machine, b *blockRecord, quorum int) {
	if b.seats == nil {
		b.seats, b.seatedAt, b.panel = map[uint32]ledger.WorkerID{}, o.sim.now, quorum
	}
	owner := o.sim.Ledger().Worker(m.id).Owner()
	if earlier := b.seats[owner]; earlier != m.id && (earlier != 0 || o.sim.now != b.seatedAt || len(b.votes) > 0) {
		o.violate("worker %d has its owner's second seat, or one on a second panel", m.id)
	}
	b.seats[owner] = m.id
}

func answerKey(worker ledger.WorkerID, hash []byte) string {
	return fmt.Sprint(worker, " ", string(hash))
}

func (o *oversight) answer(m *machine, lease dispatch.Lease, hash []byte) {
	if o != nil {
		b := o.block(lease.Job, lease.Span)
		b.answers[answerKey(m.id, hash)], b.probed[m.id] = true, b.probed[m.id] || o.purposeOf(m, lease).IsProbe()
	}
}

func (o *oversight) acknowledgement(m *machine, lease dispatch.Lease) {
	if o == nil {
		return
	}
	b := o.block(lease.Job, lease.Span)
	for _, v := range b.votes {
		if v.worker == m.id {
			return
		}
	}
	if !b.probed[m.id] {
		o.violate("worker %d was told that its vote on %v is safe, before that was committed", m.id, lease.Span)
	}
}

// entry is for one that the leader is about to apply. The caller gives its outcome to what it returns.
func (o *oversight) entry(encoded []byte) (applied func(result any)) {
	if o == nil {
		return func(any) {}
	}
	l, command := o.sim.Ledger(), new(schema.Command)
	if err := command.UnmarshalVT(encoded); err != nil {
		panic(err)
	}
	return func(result any) {
		switch outcome, _ := result.(ledger.Outcome); {
		case outcome.Err != nil:
			return
		case command.GetFinish() != nil:
			o.checkSeal(l.Job(command.GetFinish().Job))
		}
		for _, v := range command.GetVotes().GetVotes() {
			o.vote(v)
		}
		for job, result := range o.results {
			if j := l.Job(job); j.Sealed() && !bytes.Equal(j.Result().Seal, result) {
				o.violate("the seal of job %d has changed", job)
			}
		}
	}
}

func (o *oversight) vote(v *schema.Vote) {
	b, worker := o.block(v.Job, ledger.SpanOf(v)), ledger.WorkerID(v.Worker)
	if !b.answers[answerKey(worker, v.Hash)] {
		o.violate("worker %d has a vote on %v that it never sent", worker, ledger.SpanOf(v))
	}
	if !v.Probe {
		b.votes = append(b.votes, loggedVote{worker, string(v.Hash), o.sim.Ledger().Pool().Applied, v.Drawn})
	}
}

// checkSeal requires every shard to be in a block that is confirmed.
func (o *oversight) checkSeal(j *ledger.Job) {
	if !j.Sealed() {
		return
	}
	if o.results[j.ID()] != nil {
		o.violate("job %d was sealed twice", j.ID())
	}
	o.results[j.ID()] = j.Result().Seal
	for number := range j.Pages() {
		for b := range j.Page(number).Blocks() {
			if !o.isConfirmed(o.block(j.ID(), b.Span()), string(b.Winner().GetHash())) {
				o.violate("%v was sealed without a standing vote and another owner's confirmation", b.Span())
			}
		}
	}
}

func (o *oversight) isConfirmed(b *blockRecord, winner string) bool {
	l, votes, seated := o.sim.Ledger(), b.votes, map[ledger.WorkerID]bool{}
	stands := func(v loggedVote) bool {
		verdicts := l.Worker(v.worker).Verdicts()
		return v.hash == winner && (len(verdicts) == 0 || verdicts[len(verdicts)-1].Index < v.index)
	}
	for _, first := range votes {
		if stands(first) && b.seats[l.Worker(first.worker).Owner()] == first.worker {
			seated[first.worker] = true
		}
		for _, second := range votes {
			if stands(first) && stands(second) && second.drawn >= first.index && l.Worker(first.worker).Owner() != l.Worker(second.worker).Owner() {
				return true
			}
		}
	}
	return b.panel > 0 && len(seated) >= b.panel
}

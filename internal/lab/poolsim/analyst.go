package poolsim

import (
	"bytes"
	"fmt"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

var invitation = []byte("come one, come all")

// An analyst submits one job, again and again until it is acknowledged, and then
// watches it. It asks any coordinator, deposed ones too.
type analyst struct {
	f    *fullPool
	name string
	job

	id         uint64 // once acknowledged
	accepted   uint64 // the most that any status has shown
	sawEnd     bool
	overturns  uint64
	lastStatus string
	// submitting holds back a retry until it is done, or has timed out.
	submitting time.Duration
}

func newAnalyst(f *fullPool, number int) *analyst {
	a := &analyst{f: f, name: fmt.Sprint("analyst", number), job: newJob(f.s, number), lastStatus: "not submitted"}
	f.s.after(f.s.upTo(time.Duration(number)*3*time.Second), func() { f.s.every(100*time.Millisecond, a.step) })
	return a
}

func (a *analyst) step() {
	s := a.f.s
	p := s.leader()
	if p == nil || a.sawEnd && s.healed {
		return
	}
	if a.id != 0 {
		a.askStatus(p)
	} else if s.now >= a.submitting {
		a.submitting = s.now + s.outage()
		p.after(s.delay(), func() { a.submit(p) })
	}
}

// submit sends everything at once, since the log keeps the order.
func (a *analyst) submit(p *process) {
	s, upload, id := a.f.s, 1+a.f.s.rand.Uint64()>>1, 1+a.f.s.rand.Uint64()>>1
	secret := contract.HashOf(invitation)
	a.ids = append(a.ids, id)
	order := &schema.Order{
		Id: id, Analyst: a.name, Key: "the one job", Contract: a.contract.Encode(),
		SubmittedKernel: a.contract.Kernel[:], Assurance: a.assurance,
	}
	half := len(a.kernel) / 2
	for _, command := range []*schema.Command{
		{Op: &schema.Command_PutInvitation{PutInvitation: &schema.Invitation{Hash: secret[:], Owner: "owner", OwnerEach: true, MaxUses: 100}}},
		{Op: &schema.Command_Chunk{Chunk: &schema.Chunk{Upload: upload, Data: a.kernel[:half]}}},
		{Op: &schema.Command_Chunk{Chunk: &schema.Chunk{Upload: upload, Offset: uint64(half), Data: a.kernel[half:]}}},
		{Op: &schema.Command_AddBlob{AddBlob: &schema.Blob{Hash: a.contract.Kernel[:], Size: uint64(len(a.kernel)), Upload: upload}}},
	} {
		p.core().Propose(command, nil)
	}
	if a.f.awaitsAgents(p) {
		return
	}
	p.core().Propose(&schema.Command{Op: &schema.Command_Submit{Submit: &schema.Submit{Order: order}}}, func(outcome ledger.Outcome) {
		if outcome.Err != nil {
			return
		}
		if a.id != 0 && a.id != outcome.Job {
			s.violate("promise 2: %s's retry made a second job", a.name)
		}
		s.note("%s's job is acknowledged, with %d shards", a.name, a.contract.Shards)
		a.id = outcome.Job
	})
}

func (a *analyst) askStatus(p *process) {
	s, atLeast, hadEnded := a.f.s, a.accepted, a.sawEnd
	p.after(s.delay(), func() {
		p.watch.Read(func(err error) {
			if err != nil {
				return
			}
			l, dispatcher, err := p.core().Leader()
			if err != nil {
				return
			}
			j := l.Job(a.id)
			if j == nil {
				s.violate("promise 2: %s does not know %s's job", p.name, a.name)
			}
			if j.Accepted() < atLeast || hadEnded && j.State() != a.endState() {
				s.violate("promise 4: %s's job went back from %d to %d shards", a.name, atLeast, j.Accepted())
			}
			s.count("status")
			a.accepted = max(a.accepted, j.Accepted())
			if s.healed {
				a.lastStatus = fmt.Sprintf("%d of %d shards, %d unsettled; %s", j.Accepted(), a.contract.Shards, j.Unsettled(), dispatcher.Waiting(a.id))
			}
			if j.State() == schema.State_STATE_SCREENED {
				p.core().Propose(&schema.Command{Op: &schema.Command_Seal{Seal: a.id}}, nil)
			}
			if j.State() == a.endState() && !a.sawEnd {
				s.count(map[bool]string{false: "job sealed", true: "job with too many failed shards"}[a.mustFail()])
				s.note("%s's job has ended", a.name)
				a.sawEnd = true
			}
		})
	})
}

func (a *analyst) noteOverturns(l *ledger.Ledger) {
	if j := l.JobByKey(a.name, "the one job"); j != nil && j.Overturns() > a.overturns {
		if a.overturns = j.Overturns(); j.Bulky() && j.Unsettled() > 1 {
			a.f.s.count("merged block overturned")
		}
	}
}

// checkApplied looks at the job after every entry, on every coordinator.
func (a *analyst) checkApplied(l *ledger.Ledger, index uint64) {
	s, j := a.f.s, l.JobByKey(a.name, "the one job")
	if j == nil {
		return
	}
	if j.Accepted() > a.confirmed || j.Runs() > a.runs {
		s.violate("promise 3: at entry %d, %s's job counts %d shards and %d runs, but agents have confirmed %d and run %d",
			index, a.name, j.Accepted(), j.Runs(), a.confirmed, a.runs)
	}
	a.checkCrated(l, j, index)
	if j.Running() || j.State() == schema.State_STATE_SCREENED { // which promises nothing
		return
	} else if a.mustFail() {
		a.checkFailure(l, j)
		return
	}
	if j.State() != schema.State_STATE_SEALED || !bytes.Equal(j.Result().Hash, a.want[:]) {
		s.violate("promise 1: %s's job is %v with hash %x, and its replay has %s", a.name, j.State(), j.Result().GetHash(), a.want)
	}
	if j.Accepted() != a.contract.Shards {
		s.violate("promise 3: %s's job was sealed with %d of %d shards accepted", a.name, j.Accepted(), a.contract.Shards)
	}
}

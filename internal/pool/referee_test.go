package pool

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/draw"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/pool/trust"
	"github.com/tidepool-compute/tidepool/reduce"
)

var oneSlot = trust.Capacity{Slots: 1, MemoryBytes: math.MaxUint32, DiskBytes: math.MaxUint32}

// A match is a referee without a scheduler, and one block of a job that can afford three candidates.
type match struct {
	*rig
	claims   []trust.Claims
	referee  *trust.Referee
	machines []*trust.Machine
	trustJob *trust.Job
	block    *trust.Block
}

func newMatch(t *testing.T, agents int, describe func(number int) (owner string, claims trust.Claims)) *match {
	m := &match{rig: newRig(t, ledger.DefaultRules())}
	for i := range agents {
		owner, claims := describe(i)
		claims.Capacity = oneSlot
		m.enrol(fmt.Sprint("w", i), owner, true)
		m.claims = append(m.claims, claims)
	}
	if err := m.submit(1); err != nil {
		t.Fatal(err)
	}
	m.takeOver(false)
	return m
}

// strangers each have an owner and a class of their own.
func strangers(number int) (string, trust.Claims) {
	return "", trust.Claims{Platform: fmt.Sprint(number)}
}

func (m *match) takeOver(withCrew bool) {
	m.referee, m.machines = trust.New(m.ledger, rand.New(rand.NewPCG(1, 1)), func() float64 { return 0 }), nil
	for i, w := range m.ledger.Workers() {
		m.machines = append(m.machines, new(trust.Machine))
		m.referee.Connect(m.machines[i], w, m.claims[i])
	}
	m.trustJob, m.block = m.referee.NewJob(m.ledger.Job(m.job), withCrew), new(trust.Block)
	m.trustJob.Open(m.block, reduce.Block{})
	m.recount()
}

func (m *match) recount() { m.block.Recount(m.ledger.Job(m.job).Block(reduce.Block{}), nil) }

func (m *match) proofOf(worker ledger.WorkerID, ticket []byte) trust.Proof {
	proof, valid := m.referee.Check(m.machines[worker-1], m.job, reduce.Block{}, 0, ticket)
	if !valid {
		m.t.Fatal("the ticket is refused")
	}
	return proof
}

func (m *match) stamped(g trust.Grant, value string) *schema.Vote {
	hash := answerOf(value).Hash
	v := &schema.Vote{Hash: hash[:], Value: &schema.Tail{}}
	m.referee.Stamp(v, m.proofOf(g.Machine().ID(), g.Ticket()), trust.Circumstances{Job: m.trustJob, Block: m.block})
	return v
}

func (m *match) vote(g trust.Grant, value string) {
	const budget = 3 * draw.FairPrice
	v := m.stamped(g, value)
	v.Budget, v.Stake = new(uint32(budget)), budget
	m.count(v)
	m.recount()
}

func (m *match) draw(veto func(*trust.Machine) bool) *trust.Draw {
	return new(m.block.Draw(trust.Request{Veto: veto}))
}

func nobody(*trust.Machine) bool { return false }

func (m *match) candidates(count int) []trust.Grant {
	var grants []trust.Grant
	for len(grants) < count {
		grants = slices.AppendSeq(grants, m.draw(nobody).Sample(1))
	}
	return grants
}

func TestAFullQuorumIsChosenAmongFewCandidates(t *testing.T) {
	m := newMatch(t, 100, strangers)
	m.count(m.stamped(m.block.Assign(m.machines[0]), "right")) // with no budget
	m.recount()
	for _, want := range []int{6, 1, 1} {
		if got := len(slices.Collect(m.draw(nobody).Sample(50))); got != want {
			t.Errorf("a draw offers %d candidates, want %d", got, want)
		}
	}
}

func TestAVoteCarriesEveryCandidateOfItsBlock(t *testing.T) {
	for _, search := range []bool{false, true} {
		m, vetoes := newMatch(t, 100, strangers), 0
		m.vote(m.block.Assign(m.machines[0]), "right")
		d := m.draw(func(*trust.Machine) bool { vetoes++; return vetoes <= 2 })
		candidates := d.Sample(10)
		if search {
			candidates = d.Search()
		}
		grants := slices.Collect(candidates)
		for i, g := range grants[:2] {
			if spent := m.stamped(g, "right").Spent; spent != uint32(3+i)*draw.FairPrice || g.MakesPair() != (i == 0) {
				t.Errorf("after two vetoes, candidate %d costs %d", i+1, spent)
			}
		}
		if spent := m.stamped(grants[0], "wrong").Spent; spent < uint32(len(grants))*draw.FairPrice {
			t.Errorf("a dissent charges %d for %d candidates", spent, len(grants))
		}
		if v := m.stamped(m.block.Assign(m.machines[1]), "right"); v.Drawn != 0 {
			t.Error("a machine of the scheduler's own choice confirms")
		}
	}
}

func TestANewLeaderGivesNoBlockItsBudgetAgain(t *testing.T) {
	m := newMatch(t, 100, strangers)
	m.vote(m.block.Assign(m.machines[0]), "right")
	earlier := m.candidates(4)
	tickets := [][]byte{earlier[2].Ticket(), earlier[3].Ticket()}

	m.takeOver(false)
	for i, ticket := range tickets {
		if g, counts := m.block.Adopt(m.proofOf(earlier[2+i].Machine().ID(), ticket)); !counts || g.MakesPair() != (i == 0) {
			t.Errorf("the old leader's candidate %d now makes a pair: %v", 3+i, g.MakesPair())
		}
	}
	m.vote(m.candidates(1)[0], "right")
	if m.ledger.Job(m.job).Accepted() > 0 {
		t.Error("the fifth candidate has made a quorum of two")
	}
}

func TestTwoOfOneClassAreNoQuorumUnlessTheirJobIsOlderThanThatRule(t *testing.T) {
	for _, older := range []bool{false, true} {
		m := newMatch(t, 100, func(int) (string, trust.Claims) { return "", trust.Claims{} })
		if older {
			m.rewriteJobs(func(j *schema.Job) { j.MixedPairs = false })
			m.takeOver(false)
		}
		m.vote(m.block.Assign(m.machines[0]), "right")
		second := m.candidates(1)[0]
		makesPair := second.MakesPair()
		if m.vote(second, "right"); makesPair != older || m.ledger.Job(m.job).Accepted() > 0 != older {
			t.Errorf("older %v: the leader expects a pair: %v, and %d shards are accepted", older, makesPair, m.ledger.Job(m.job).Accepted())
		}
	}
}

func TestADissentNeedsAFreshDraw(t *testing.T) {
	m := newMatch(t, 100, strangers)
	m.vote(m.block.Assign(m.machines[0]), "right")
	earlier := m.candidates(2)
	if !m.draw(nobody).Accepts(earlier[0]) {
		t.Error("a candidate that is paid for cannot be used")
	}
	m.vote(earlier[1], "wrong")
	if m.draw(nobody).Accepts(earlier[0]) {
		t.Error("a candidate from before the dissent can be used")
	}
}

func TestAnotherMakerConfirmsAndIsPaidFor(t *testing.T) {
	makers := []string{"AMD", "Intel", "Intel"}
	for first, want := range []struct {
		ownMaker bool
		price    uint32
	}{{false, 30}, {true, 20}} {
		m := newMatch(t, 90, func(i int) (string, trust.Claims) { return "", trust.Claims{Maker: makers[i%3]} })
		m.vote(m.block.Assign(m.machines[first]), "right")
		grants := m.candidates(20)
		ownMaker := func(g trust.Grant) bool { return makers[(g.Machine().ID()-1)%3] == makers[first] }
		if price := m.stamped(grants[0], "right").Spent; slices.ContainsFunc(grants, ownMaker) != want.ownMaker || price != want.price {
			t.Errorf("for %s, a candidate costs %d, want %+v", makers[first], price, want)
		}
		m.vote(grants[0], "right")
		third := m.candidates(1)[0]
		m.vote(third, "right")
		if j := m.ledger.Job(m.job); j.OneClassShards() != 1 || (j.OneMakerShards() == 1) != (ownMaker(grants[0]) && ownMaker(third)) {
			t.Errorf("for %s, %d shards rest on one class and %d on one maker", makers[first], j.OneClassShards(), j.OneMakerShards())
		}
	}
}

func (m *match) recruits(all, withCache float64) (ids []ledger.WorkerID) {
	m.takeOver(true)
	for machine := range maps.Collect(m.trustJob.Recruit(all, withCache)) {
		ids = append(ids, machine.ID())
	}
	return slices.Sorted(slices.Values(ids))
}

func TestACrewGrowsInASecretOrder(t *testing.T) {
	m := newMatch(t, 100, strangers)
	first := m.recruits(0.5, 0.5)
	if again := m.recruits(0.5, 0.5); !slices.Equal(again, first) {
		t.Error("another leader makes another crew")
	}
	secret := contract.HashOf([]byte("another secret"))
	m.must(&schema.Command{Op: &schema.Command_NewEpoch{NewEpoch: secret[:]}})
	if slices.Equal(m.recruits(0.5, 0.5), first) {
		t.Error("the crew does not depend on the pool's secret")
	}
}

func TestOnlyAnOfficesCacheSkipsACrewsLine(t *testing.T) {
	m := newMatch(t, 20, func(i int) (string, trust.Claims) { return []string{"office", ""}[i/10], trust.Claims{Cached: true} })
	if ids := m.recruits(0, 1); len(ids) != 10 || ids[9] != 10 {
		t.Errorf("workers %v have skipped the line, and 1 to 10 are the office's", ids)
	}
}

// answerAll has every worker answer its next lease, after a second. Those named liar are wrong.
func (r *rig) answerAll(liar string) {
	r.wait(time.Second)
	for _, w := range r.ledger.Workers() {
		if leases := r.holds[w.ID()]; len(leases) > 0 {
			r.answer(w.ID(), leases[0].Span, map[bool]string{false: "right", true: "wrong"}[w.Name() == liar], 1)
		}
	}
}

// Only among few owners may the largest confirm all first votes. Elsewhere it would need just one accomplice.
func TestALargeOwnerConfirmsOnlyItsShare(t *testing.T) {
	r := newRig(t, ledger.DefaultRules())
	r.mixed = true
	r.lead()
	for i := range 40 {
		r.connection("attach", r.enrol(fmt.Sprint("w", i), []string{"office", ""}[i/24], true).ID())
	}
	r.dispatcher.Start(r.now)
	if err := r.submit(600); err != nil {
		t.Fatal(err)
	}
	j := r.ledger.Job(r.job)
	for j.Unsettled() > 0 {
		r.answerAll("")
	}
	blocks, theirs := 0, 0
	for page := range j.Pages() {
		for b := range j.Page(page).Blocks() {
			if voters := r.ledger.Count(b, nil).Voters; voters[0].Worker.OwnerName() != "office" {
				blocks++
				if voters[1].Worker.OwnerName() == "office" {
					theirs++
				}
			}
		}
	}
	if blocks == 0 || theirs > blocks*6/10 {
		t.Errorf("the office confirmed %d of the %d first votes of others", theirs, blocks)
	}
}

// Outside the group are a vouched machine, one on probation, and an ordinary one. Inside, a liar causes a quarrel and a fault search.
func TestNobodyOutsideAGroupIsGivenItsWork(t *testing.T) {
	r := newRig(t, ledger.DefaultRules())
	witnesses := r.witnesses()
	r.catch(r.enrol("caught", "", true), witnesses)
	r.must(&schema.Command{Op: &schema.Command_Vouch{Vouch: &schema.Vouch{Worker: uint32(witnesses[0].ID()), Vouched: true}}})
	r.must(&schema.Command{Op: &schema.Command_Cancel{Cancel: r.job}})
	outsiders := slices.Clone(r.ledger.Workers())
	r.onApply = func(command *schema.Command) {
		if invitation := command.GetPutInvitation(); invitation != nil {
			invitation.Group = "insurer"
		} else if submit := command.GetSubmit(); submit != nil {
			submit.Order.Group = "insurer"
		}
	}
	for _, name := range []string{"liar", "a", "b", "c", "d", "e", "f"} {
		r.enrol(name, "", true)
	}
	if err := r.submit(100); err != nil {
		t.Fatal(err)
	}
	r.lead()
	for _, w := range r.ledger.Workers() {
		r.connection("attach", w.ID())
	}
	r.dispatcher.Start(r.now)
	for r.ledger.Job(r.job).Unsettled() > 0 && r.now < 5*time.Minute {
		r.answerAll("liar")
	}
	if r.ledger.Job(r.job).Unsettled() > 0 || r.ledger.Worker(r.ids["liar"]).MayVote() {
		t.Fatalf("%d shards are left, and the liar is %s", r.ledger.Job(r.job).Unsettled(), r.ledger.Standing(r.ledger.Worker(r.ids["liar"])))
	}
	for _, w := range outsiders {
		if slices.ContainsFunc(r.issued[w.ID()], func(l dispatch.Lease) bool { return l.Job == r.job }) {
			t.Errorf("%s was given the group's work", w.Name())
		}
	}
}

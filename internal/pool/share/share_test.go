package share

import (
	"math"
	"math/rand/v2"
	"testing"
)

const burst = 50

type party struct {
	Account[*party]
	weight, got float64
	// One that is idle has no fresh work. One that is picky has some, but no agent suits it.
	idle, picky bool
}

type pool struct {
	Table[*party]
	now    float64
	random *rand.Rand
}

func newPool(seed uint64) *pool { return &pool{random: rand.New(rand.NewPCG(seed, 0))} }

func (p *pool) add(weight float64) *party {
	added := &party{weight: weight}
	added.Party = added
	p.Join(&added.Account)
	return added
}

// serve gives out pieces of work that cost 1 on average, one in each second.
func (p *pool) serve(pieces int) {
	for range pieces {
		p.now++
		p.Weigh(Terms{Lately: p.now - 100, Burst: burst}, func(asked *party) (float64, bool) { return asked.weight, !asked.idle })
		for _, a := range p.InOrder() {
			if work := p.random.ExpFloat64(); !a.Party.idle && !a.Party.picky {
				a.NoteTurn(p.now)
				a.Charge(work, a.Fraction())
				a.Party.got += work
				break
			}
		}
	}
}

func TestPartiesAreServedByTheirWeights(t *testing.T) {
	for seed := range uint64(20) {
		p, weights, got := newPool(seed), 0.0, 0.0
		for range 2 + p.random.IntN(8) {
			weights += p.add(1 + 9*p.random.Float64()).weight
		}
		p.serve(5000)
		for _, a := range p.All() {
			got += a.Party.got
		}
		for _, a := range p.All() {
			if due := a.Party.weight / weights; math.Abs(a.Fraction()-due) > 1e-9 || math.Abs(a.Party.got-due*got) > 20 {
				t.Errorf("seed %d: a party with %.3f of the weight has a fraction of %.3f, and got %.3f", seed, due, a.Fraction(), a.Party.got/got)
			}
		}
	}
}

func TestTimeWithoutWorkEarnsOneBurst(t *testing.T) {
	for _, why := range []string{"idle", "picky", "new"} {
		p := newPool(1)
		busy, other, late := p.add(1), p.add(1), p.add(1)
		if late.idle, late.picky = why == "idle", why == "picky"; why == "new" {
			p.Leave(&late.Account)
		}
		p.serve(5000)
		if late.idle, late.picky, busy.got, other.got = false, false, 0, 0; why == "new" {
			p.Join(&late.Account)
		}
		p.serve(1000)
		if lead := late.got - busy.got; lead < burst/2 || lead > 2*burst {
			t.Errorf("a party that was %s got %.0f more than the others, where a burst is %d", why, lead, burst)
		}
	}
}

func TestADebtOutlastsLeavingAndMovesNobodyElse(t *testing.T) {
	p := newPool(1)
	debtor, first, second := p.add(1), p.add(1), p.add(1)
	p.serve(300)
	debtor.Charge(500, debtor.Fraction())
	p.Leave(&debtor.Account)
	p.Join(&debtor.Account)
	debtor.got, first.got, second.got = 0, 0, 0
	if p.serve(800); debtor.got > 0 || math.Abs(first.got-second.got) > 20 {
		t.Errorf("the debtor got %.0f, and the others %.0f and %.0f", debtor.got, first.got, second.got)
	}
	if p.serve(800); debtor.got == 0 {
		t.Error("the debt is never paid off")
	}
}

func TestAnIdlePartyTakesNothingFromTheOthersFractions(t *testing.T) {
	p := newPool(1)
	busy, idle := p.add(3), p.add(1)
	idle.idle = true
	if p.serve(1); busy.Fraction() != 1 || idle.Fraction() != 0.25 {
		t.Errorf("the fractions are %v and %v", busy.Fraction(), idle.Fraction())
	}
}

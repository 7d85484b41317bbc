package pool

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/pool/trust"
	"github.com/tidepool-compute/tidepool/reduce"
)

// labs returns a rig in which each lab has joined through one invitation that makes an owner of each machine.
func labs(t *testing.T, sizes map[string]int, order ...string) *rig {
	r := newRig(t, ledger.DefaultRules())
	for _, lab := range order {
		for i := range sizes[lab] {
			r.enrol(fmt.Sprint(lab, "#", i), "", true)
		}
	}
	return r
}

func (r *rig) run(shards uint64, reply func(name string) string, options ...string) *ledger.Job {
	if err := r.submit(shards, options...); err != nil {
		r.t.Fatal(err)
	}
	r.leadWithAll()
	r.answerFor(time.Minute, reply)
	r.wantSettled()
	return r.ledger.Job(r.job)
}

// Each block that one lab gave all the votes on is a lie that its invitation's holder could have had sealed.
func TestASmallInvitationNeverFillsAQuorum(t *testing.T) {
	r := labs(t, map[string]int{"Small": 10, "large": 30}, "Small", "large")
	j, began := r.run(600, rightly, "strict"), 0
	for shard := range uint64(600) {
		voters, small := r.ledger.Count(j.Block(reduce.Block{Start: shard}), nil).Voters, 0
		for _, v := range voters {
			small += strings.Count(v.Worker.Name(), "Small")
		}
		if began += min(small, 1); small > 0 && small == len(voters) {
			t.Errorf("it gave all votes on shard %d", shard)
		}
	}
	if began < 100 {
		t.Errorf("it voted on only %d shards", began)
	}
}

func TestFiveLiarsDoNotOutvoteLabs(t *testing.T) {
	for _, names := range [][]string{{"a", "b"}, {"a", "b", "c", "d", "e"}} {
		for seed := range 5 {
			each := 100 / len(names)
			r := labs(t, map[string]int{"a": each, "b": each, "c": each, "d": each, "e": each}, names...)
			for i := range 5 {
				r.enrol(fmt.Sprint("liar", i, "-", seed), "", true)
			}
			if err := r.submit(1, "strict"); err != nil {
				t.Fatal(err)
			}
			for range seed { // the log's length seeds the draws
				r.count()
			}
			(&script{rig: r}).vote(fmt.Sprint("liar0-", seed), reduce.Block{}, "wrong", nil)
			r.leadWithAll()
			r.answerFor(time.Minute, func(name string) string {
				if strings.HasPrefix(name, "liar") {
					return "wrong"
				}
				return "right"
			})
			if r.wantSettled(); r.ledger.Job(r.job).Block(reduce.Block{}).Winner().Hash != answerOf("right").Hash {
				t.Errorf("the liars won against %d labs", len(names))
			}
		}
	}
}

// plotters are the first machines of a match, and have joined through two invitations.
type plotters struct {
	*match
	held []trust.Grant
}

const plottersEach = 10

func (p *plotters) cast(g trust.Grant, value string) {
	p.count(p.stamped(g, value))
	p.recount()
}

// find returns a candidate who is one of them or is not, if the draw allows any, and gives it a ticket.
func (p *plotters) find(plotter bool) (_ trust.Grant, found bool) {
	for g := range p.draw(nobody).Search() {
		holds := slices.ContainsFunc(p.held, func(h trust.Grant) bool { return h.Machine() == g.Machine() })
		if g.Machine().ID() <= 2*plottersEach == plotter && !holds {
			g.Ticket()
			return g, true
		}
	}
	return trust.Grant{}, false
}

func (p *plotters) useOldestTicket() {
	if len(p.held) > 0 {
		p.cast(p.held[0], "wrong")
		p.held = p.held[1:]
	}
}

// Each bit of a plan says whether the next step is to draw a plotter, or to have one vote.
const planSteps = 7

func (p *plotters) quarrel(dissents, plan int) ledger.Count {
	p.cast(p.block.Assign(p.machines[0]), "wrong")
	for range dissents {
		honest, _ := p.find(false)
		p.cast(honest, "right")
	}
	for step := range 3 * planSteps {
		if plan>>(step%planSteps)&1 == 0 {
			p.useOldestTicket()
		} else if g, found := p.find(true); found {
			p.held = append(p.held, g)
		}
	}
	for len(p.held) > 0 {
		p.useOldestTicket()
	}
	return p.ledger.Count(p.ledger.Job(p.job).Block(reduce.Block{}), nil)
}

// The plotters have all the luck that the rules allow: each draw finds one of them if any is eligible.
func TestTwoSmallInvitationsWinNoQuarrel(t *testing.T) {
	p := plotters{match: newMatch(t, 10*plottersEach, func(i int) (string, trust.Claims) {
		if i < 2*plottersEach {
			return fmt.Sprint("plot", i/plottersEach, "#", i), trust.Claims{}
		}
		return "", trust.Claims{}
	})}
	for dissents := range 3 {
		for plan := 1; plan < 1<<planSteps; plan++ {
			if err := p.submit(1, "strict"); err != nil {
				t.Fatal(err)
			}
			p.takeOver(false)
			if c := p.quarrel(dissents, plan); c.Reached() || len(c.Voters) < 2+dissents {
				t.Fatalf("against %d honest owners, the plan %07b ends with %+v", dissents, plan, c.Tally)
			}
			p.must(&schema.Command{Op: &schema.Command_Cancel{Cancel: p.job}})
		}
	}
}

func TestANewLeaderAsksNeitherOfTwoInvitationsThatHaveVoted(t *testing.T) {
	m := newMatch(t, 50, func(i int) (string, trust.Claims) { return fmt.Sprint("lab", i/10, "#", i), trust.Claims{} })
	m.count(m.stamped(m.block.Assign(m.machines[0]), "right"))
	m.recount()
	second := m.candidates(1)[0]
	m.count(m.stamped(second, "right"))
	m.takeOver(false)
	for g := range m.draw(nobody).Search() {
		if lab := (g.Machine().ID() - 1) / 10; lab == 0 || lab == (second.Machine().ID()-1)/10 {
			t.Fatalf("%s may give the third vote", g.Machine().OwnerName())
		}
	}
}

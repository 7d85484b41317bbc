package pool

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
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

package pool

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/reduce"
)

// smallPool returns a rig whose leader has three machines at work, and a job.
func smallPool(t *testing.T, trusted bool, shards uint64, options ...string) *rig {
	r := newRig(t, ledger.DefaultRules())
	for _, name := range []string{"ann", "bob", "cy"} {
		r.enrol(name, "", trusted)
	}
	if err := r.submit(shards, options...); err != nil {
		t.Fatal(err)
	}
	r.leadWithAll()
	return r
}

func (r *rig) leadWithAll() {
	r.lead()
	for _, w := range r.ledger.Workers() {
		r.connection("attach", w.ID())
	}
	r.dispatcher.Start(r.now)
}

// answerFor has each lease answered with what reply gives, for a while or until the job needs no more.
func (r *rig) answerFor(while time.Duration, reply func(name string) string) {
	for j, end := r.ledger.Job(r.job), r.now+while; j.Running() && j.Unsettled() > 0 && r.now < end; r.wait(100 * time.Millisecond) {
		for _, w := range r.ledger.Workers() {
			for _, lease := range slices.Clone(r.holds[w.ID()]) {
				r.answer(w.ID(), lease.Span, reply(w.Name()), 1)
			}
		}
	}
	r.checkBooks()
}

func rightly(string) string { return "right" }

func (r *rig) wantSettled() {
	r.t.Helper()
	if j := r.ledger.Job(r.job); !j.Running() || j.Unsettled() > 0 {
		r.t.Fatalf("the job is %v, and %d shards lack votes: %s", j.State(), j.Unsettled(), r.dispatcher.Waiting(r.job))
	}
}

func (r *rig) setBanned(name string, banned bool) {
	r.must(&schema.Command{Op: &schema.Command_Ban{Ban: &schema.Ban{Worker: uint32(r.ids[name]), Banned: banned}}})
}

func TestAnUnbannedMachineVotesAgainWhereNoOtherCan(t *testing.T) {
	for _, kind := range []string{"vouched", "strict"} {
		t.Run(kind, func(t *testing.T) {
			r := smallPool(t, true, 8, kind)
			r.must(&schema.Command{Op: &schema.Command_Vouch{Vouch: &schema.Vouch{Worker: uint32(r.ids["ann"]), Vouched: kind == "vouched"}}})
			r.answerFor(time.Minute, rightly)
			r.wantSettled()
			r.setBanned("ann", true)
			r.answerFor(5*time.Second, rightly)
			if r.ledger.Job(r.job).Unsettled() != 8 {
				t.Fatal("the ban left some shards settled")
			}
			r.setBanned("ann", false)
			r.answerFor(time.Minute, rightly)
			r.wantSettled()
		})
	}
}

func TestAnAnswerFromBeforeABanIsNotRevived(t *testing.T) {
	r := smallPool(t, true, 1, "strict")
	r.answerFor(time.Minute, rightly)
	for _, name := range []string{"ann", "bob", "cy"} {
		before := slices.Clone(r.issued[r.ids[name]])
		r.setBanned(name, true)
		r.setBanned(name, false)
		r.issued[r.ids[name]] = before
		r.answer(r.ids[name], reduce.Block{}, "right", 1)
		if r.ledger.Job(r.job).Unsettled() == 0 {
			t.Fatalf("%s's old ticket settled the block", name)
		}
		r.connection("forget", r.ids[name])
		r.connection("attach", r.ids[name])
		r.answerFor(time.Minute, rightly)
		r.wantSettled()
	}
}

// crashing returns replies in which some machines cannot finish so many runs each.
func crashing(times map[string]int) func(string) string {
	return func(name string) string {
		if times[name] == 0 {
			return "right"
		}
		times[name]--
		return "times-out"
	}
}

func TestCrashesCostASmallPoolOnlyTime(t *testing.T) {
	for _, times := range []map[string]int{{"ann": 2}, {"ann": 4}, {"ann": 2, "bob": 3}} {
		r := smallPool(t, false, 1, "strict")
		r.answerFor(2*time.Minute, crashing(times))
		r.wantSettled()
	}
}

func TestAShardThatOneOfThreeOwnersCannotFinishEnds(t *testing.T) {
	r := smallPool(t, true, 1)
	r.answerFor(2*time.Minute, crashing(map[string]int{"ann": math.MaxInt}))
	r.wantSettled()

	r = smallPool(t, true, 1, "strict")
	r.answerFor(2*time.Minute, crashing(map[string]int{"ann": math.MaxInt}))
	if j := r.ledger.Job(r.job); !j.WorkKept() || !strings.Contains(string(j.Failure().GetText()), "ran out of time") {
		t.Errorf("the strict job is %v: %s", j.State(), r.dispatcher.Waiting(r.job))
	}
}

func TestAJobThatIsShortOfRoomIsSealedFromItsLowestShards(t *testing.T) {
	const screened, open, crawl = 300, 2400, 256
	rules := ledger.DefaultRules()
	rules.RecountBudget = 1
	r := newRig(t, rules)
	for _, name := range []string{"ann", "bob", "cy", "di"} {
		r.enrol(name, "", name != "di")
	}
	if err := r.submit(screened+open, "screening"); err != nil {
		t.Fatal(err)
	}
	for shard := range uint64(screened + open) {
		voter, right := r.ids["ann"], answerOf("right")
		if shard >= screened {
			voter = r.ids["di"] // whose vote settles nothing
		}
		r.count(&schema.Vote{Worker: uint32(voter), Job: r.job, Start: shard, Hash: right.Hash[:], Value: &schema.Tail{}})
	}
	r.lead()
	r.dispatcher.Start(r.now)
	r.wait(time.Second)
	r.must(&schema.Command{Op: &schema.Command_Seal{Seal: r.job}})
	j := r.ledger.Job(r.job)
	r.dispatcher.Confine(r.job, crawl)
	for _, w := range r.ledger.Workers() {
		r.dispatcher.Attach(r.now, w, dispatch.Presence{Capacity: dispatch.Capacity{Slots: 16, MemoryBytes: math.MaxUint32, DiskBytes: math.MaxUint32}}, nil)
	}
	for end := r.now + time.Minute; r.now < end && j.SettledPrefix() < 2*crawl; {
		r.dispatcher.Confine(r.job, j.SettledPrefix()+crawl)
		r.answerFor(200*time.Millisecond, rightly)
	}
	if j.SettledPrefix() < 2*crawl {
		t.Errorf("it stands at shard %d", j.SettledPrefix())
	}
}

func TestAStreamOfSmallJobsDoesNotKeepLongShardsFromEnding(t *testing.T) {
	tier.Long(t)
	c := newCrowd(t, 3, 1)
	long := c.start("ana", 1, 30*time.Minute)
	var small []*ledger.Job
	for range 48 {
		c.work(10 * time.Minute)
		small = append(small, c.start("bo", 1, 0))
	}
	c.work(10 * time.Minute)
	if long.Unsettled() > 0 || slices.ContainsFunc(small, func(j *ledger.Job) bool { return j.Unsettled() > 0 }) {
		t.Errorf("after eight hours the long shard has had %d runs", long.Runs())
	}
}

func TestAMachineThatCannotHaveAJobDoesNotKeepItFromFailing(t *testing.T) {
	r := smallPool(t, true, 1, "strict")
	tiny := dispatch.Presence{Capacity: dispatch.Capacity{Slots: 1, MemoryBytes: 1}}
	r.dispatcher.Attach(r.now, r.enrol("di", "", true), tiny, nil)
	r.answerFor(2*time.Minute, crashing(map[string]int{"ann": math.MaxInt}))
	if j := r.ledger.Job(r.job); !j.WorkKept() {
		t.Errorf("the job is %v: %s", j.State(), r.dispatcher.Waiting(r.job))
	}
}

func TestTwoOwnersSettleWhatTheThirdKeepsGivingBack(t *testing.T) {
	const shards = 40
	for name, refuses := range map[string]func(reduce.Block) bool{
		"one shard": func(span reduce.Block) bool { return span.Start == 0 },
		"all":       func(reduce.Block) bool { return true },
	} {
		t.Run(name, func(t *testing.T) {
			r := smallPool(t, true, shards)
			for r.now < time.Minute && r.ledger.Job(r.job).Unsettled() > 0 {
				for _, w := range r.ledger.Workers() {
					for _, lease := range slices.Clone(r.holds[w.ID()]) {
						if w.Name() == "ann" && refuses(lease.Span) {
							r.release(w.ID(), lease.Span)
						} else {
							r.answer(w.ID(), lease.Span, "right", 1)
						}
					}
				}
				r.wait(100 * time.Millisecond)
			}
			r.wantSettled()
		})
	}
}

func TestTwoOwnersBuildOnAJobWithMoreBlocksInDoubtThanALeaderTakesOnAtOnce(t *testing.T) {
	const shards = 2500
	r := newRig(t, ledger.DefaultRules())
	if err := r.submit(shards); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"ann", "bob", "cy"} {
		w := r.enrol(name, "", false)
		for shard := range uint64(shards) {
			r.count(&schema.Vote{Worker: uint32(w.ID()), Job: r.job, Start: shard, Hash: testKernel[:], Value: &schema.Tail{}, Drawn: r.ledger.Pool().Applied, Budget: new(uint32)})
		}
	}
	source := r.ledger.Job(r.job)
	if err := errors.Join(r.finish(), r.submit(1, "rests-on")); err != nil {
		t.Fatal(err)
	}
	r.setBanned("cy", true)
	for r.ledger.Recounting() {
		r.must(&schema.Command{Op: &schema.Command_Recount{Recount: true}})
	}
	r.leadWithAll()
	r.answerFor(time.Minute, rightly)
	r.wait(2 * time.Second)
	if err := r.finish(); err != nil || source.Unsettled() != shards {
		t.Errorf("%d shards of the source are in doubt, and the reader: %v", source.Unsettled(), err)
	}
}

func TestALabThatHasBeenAskedMayStillGiveTheOnlyOtherClass(t *testing.T) {
	for round := range 20 {
		r := newRig(t, ledger.DefaultRules())
		for i := range 2 {
			r.enrol(fmt.Sprint("north", i), fmt.Sprint("north#", i), true)
			r.enrol(fmt.Sprint("south", i, ".arm"), fmt.Sprint("south#", i), true)
		}
		for i := range 5 + round {
			r.enrol(fmt.Sprint("paused", i, ".risc"), "", true)
		}
		for i := range 5 {
			r.enrol(fmt.Sprint("home", i), "", true)
		}
		r.leadWithAll()
		for i := range 5 + round {
			r.connection("pause", r.ids[fmt.Sprint("paused", i, ".risc")])
		}
		if err := r.submit(20); err != nil {
			t.Fatal(err)
		}
		r.answerFor(time.Minute, crashing(map[string]int{"south0.arm": 3, "south1.arm": 3}))
		r.wantSettled()
	}
}

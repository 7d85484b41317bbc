//go:build knownbugs

package pool

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// The pool cannot tell one person's machines from strangers', once its operator has said that each is an owner.
func TestKnownBug_few_owners_make_a_quorum(t *testing.T) {
	const oneInvitation = `rule GambleLimit 0
trusted eve@lab#1 mal@lab#2 moe@lab#3 max@lab#4 ann bob cy
lead
attach eve mal moe max ann bob cy
start
submit 1
work eve=wrong mal=wrong moe=wrong max=wrong
`
	if got := play(t, oneInvitation, false); strings.Contains(got, "settled on wrong") {
		t.Errorf("the holder of one invitation has settled a block:\n%s", got)
	}
}

// Package keeper has a test of the same name, for two keepers that are wrong alike.
func TestKnownBug_some_seals_are_not_checked(t *testing.T) {
	seal := func(value, first, second, third string) string {
		return "submit 1\nvote " + first + " 0 " + value + "\nvote " + second + " 0 " + value + " drawn\nvote " + third + " 0 " + value + " drawn\nfinish\n"
	}
	wrongThenRight := "novice eve mal moe ann bob cy\n" + seal("wrong", "eve", "mal", "moe") + seal("right", "ann", "bob", "cy")
	const found = "ban eve\nban mal\nban moe\njob 1\nvote ann 0 right\nvote bob 0 right drawn\nvote cy 0 right drawn\n"
	got := play(t, wrongThenRight+found, false)
	if !strings.Contains(got, "job 1: sealed, 1 accepted, disputed") {
		t.Fatalf("the control has failed:\n%s", got)
	}
	if !strings.Contains(got, "job 2: sealed, 1 accepted, disputed") {
		t.Error("a job whose seed a script took from the disputed result, without saying so, still stands")
	}
}

// Two owners may not uphold a sealed answer, since they could be the banned one's friends. So the recheck waits for a third.
func TestKnownBug_small_pools_wait_or_fail(t *testing.T) {
	r := smallPool(t, true, 8)
	r.answerFor(time.Minute, rightly)
	if err := r.finish(); err != nil {
		t.Fatal(err)
	}
	r.setBanned("ann", true)
	for range 700 {
		r.answerAll("")
	}
	if left := r.ledger.Job(r.job).Unsettled(); left > 0 {
		t.Errorf("%d shards still wait to be checked again", left)
	}
}

func TestKnownBug_busy_pool_checks_nothing(t *testing.T) {
	r := pairRig(t, ledger.DefaultRules(), 8)
	sealed, onTwo, _ := r.sealOnPairs(rand.New(rand.NewPCG(1, 1)), 40, 40, r.ledger.Workers())
	if err := r.submit(1_000_000, "takes-a-minute"); err != nil {
		t.Skip(err)
	}
	r.leadWithAll()
	for range 120 {
		r.wait(time.Minute)
		for _, w := range r.ledger.Workers() {
			if leases := r.holds[w.ID()]; len(leases) > 0 {
				r.answerLease(w.ID(), leases[0], "right", 1)
			}
		}
	}
	if r.twoVoteShards(sealed.ID()) == onTwo {
		t.Errorf("in two hours another job had %d runs, and none of %d shards got its third vote", r.ledger.Job(r.job).Runs(), onTwo)
	}
}

func TestKnownBug_caught_checker_reopens_nothing(t *testing.T) {
	s := scriptOf(t, `trusted eve mal moe
submit 1
vote eve 0 wrong
vote mal 0 wrong drawn
finish
lead
attach moe
start
wait 60
work moe=wrong`)
	if s.twoVoteShards(1) > 0 {
		t.Skip("the block was not checked")
	}
	s.steps("ban moe\ntrusted ann bob cy dee\nattach ann bob cy dee\nwait 60\nwork\nwait 700\nwork")
	if s.ledger.Job(1).Dispute() == nil && s.rechecking(1) == 0 && s.twoVoteShards(1) == 0 {
		t.Error("a wrong block still counts as checked, on the word of a banned machine")
	}
}

func TestKnownBug_sound_seal_can_still_be_disputed(t *testing.T) {
	s := scriptOf(t, `trusted ann bob eve mal
submit 1
vote ann 0 right
vote bob 0 right drawn
finish
vote eve 0 wrong drawn owners=4
vote mal 0 wrong drawn owners=4
trusted ours
vouch ours
vote ours 0 right drawn owners=5
ban eve
ban mal`)
	if s.ledger.Job(1).Dispute() != nil {
		t.Error("a right seal stays disputed, though a vouched machine backs it and both dissenters are banned")
	}
}

func TestKnownBug_noisy_fleet_starts_no_search(t *testing.T) {
	searches := func(slippers ...string) bool {
		s := scriptOf(t, "rule SearchPercent 300\ntrusted bug ann bob cy dee fay gil hal\nsubmit 3")
		for shard, name := range slippers {
			s.steps(fmt.Sprintf("vote ann %[1]d right\nvote %[2]s %[1]d wrong drawn\nvote bob %[1]d right drawn\nvote cy %[1]d right drawn", shard, name))
		}
		s.must(&schema.Command{Op: &schema.Command_Cancel{Cancel: s.job}})
		s.steps("submit 1\nlead\nattach bug\nstart\nwork bug=wrong\nattach ann bob cy dee\nwait 10")
		s.answerFor(time.Minute, rightly)
		if s.ledger.Job(2).Unsettled() > 0 || s.ledger.Noisy() != (slippers != nil) {
			t.Skipf("the job is %q, and the fleet is noisy: %v", describeJob(s.ledger.Job(2)), s.ledger.Noisy())
		}
		return s.dispatcher.Searching(s.job)
	}
	if !searches() {
		t.Skip("a quiet fleet starts no search either")
	}
	if !searches("fay", "gil", "hal") {
		t.Error("nobody asks whether other machines share the bug of one that was outvoted")
	}
}

func TestKnownBug_shrunk_pool_waits_three_days(t *testing.T) {
	const leader = "lead\nattach ann bob\nstart\nwork\n"
	waits := func(meanwhile string) bool {
		s := scriptOf(t, "rule GambleLimit 0\ntrusted ann bob cy dee eve fay\nsubmit 1\n"+leader+"skip 48\nwork\n"+meanwhile+"skip 48\nwork")
		return s.ledger.Job(1).Unsettled() > 0
	}
	if waits("") {
		t.Skip("the job waits under one leader too")
	}
	if waits(leader) {
		t.Error("the other owners have been away for four days, and the job still waits for them")
	}
}

func TestKnownBug_recheck_stays_open(t *testing.T) {
	r, source := slowRecheck(t, 8)
	r.must(&schema.Command{Op: &schema.Command_Cancel{Cancel: r.job}})
	r.recheckFor(time.Minute, source, 2*time.Hour)
	longer := &schema.Configure{Job: source.ID(), Fields: []string{"paused"}, TimeoutMs: uint64(3 * time.Hour / time.Millisecond)}
	refusal := r.apply(&schema.Command{Op: &schema.Command_Configure{Configure: longer}}).Err
	if r.recheckFor(20*time.Minute, source, 2*time.Hour); r.rechecking(source.ID()) > 0 {
		t.Errorf("the recheck is still open, and a longer timeout got: %v", refusal)
	}
}

// With so little room for votes, the second job has the first one archived.
func TestKnownBug_old_jobs_get_no_checks(t *testing.T) {
	isFoundOut := func(rules int) bool {
		s := scriptOf(t, fmt.Sprintf(`rule RecheckBlocks 1
version %d
trusted eve mal ann bob cy dee fay gil
submit 1
vote eve 0 wrong
vote mal 0 wrong drawn
finish
submit 1
vote ann 0 right
vote bob 0 right drawn
finish
version %d
lead
attach ann bob cy dee fay gil
start
wait 700
work`, rules, schema.Version))
		return s.ledger.Job(1).Dispute() != nil || s.rechecking(1) > 0
	}
	if !isFoundOut(schema.Version) {
		t.Skip("the lie stands under the present rules too")
	}
	if !isFoundOut(4) {
		t.Error("a wrong block on two votes is never checked")
	}
}

// Version 5 of the rules dropped the files that this recheck reads, and nothing makes them again.
func TestKnownBug_old_deletions_strand_a_recheck(t *testing.T) {
	l := newLife(t, 1, 5)
	floods := l.link(nil, false)
	losses := l.link(floods, true)
	l.link(losses, false)
	if l.remove(losses.ID()) != nil || l.remove(floods.ID()) != nil {
		t.Skip("a deletion was refused")
	}
	l.must(&schema.Command{Op: &schema.Command_RaiseRules{RaiseRules: schema.Version}})
	if floods.CrateBytes() == 0 && l.ledger.MenderOf(floods) == nil {
		t.Error("the files are gone for good")
	}
}

// No trial is held when an engine contradicts its own earlier votes.
func TestKnownBug_new_miscompile_disputes_a_right_seal(t *testing.T) {
	const fleet = "ann bob cy dee eve fay gus hal ida jo kit lou"
	steps := "trusted " + fleet + "; engines; lead; attach ann bob cy; start; wait 10; submit 1; work; finish; attach " + fleet + "; work; ban ann; work wasmtime=wrong"
	s := scriptOf(t, strings.ReplaceAll(steps, "; ", "\n"))
	if s.ledger.Job(1).Dispute() != nil {
		t.Error("the right seal is disputed")
	}
}

// Three friends are drawn for the sample and its repeats, and are wrong alike whenever they are told to use wazero.
func TestKnownBug_sound_engine_is_blamed(t *testing.T) {
	s := scriptOf(t, `trusted ann bob cy dee fay gus hal eve mal moe
engines
lead
attach eve mal moe
start
wait 10
submit 1
work
finish
work eve/wazero=wrong mal/wazero=wrong moe/wazero=wrong
attach ann bob cy dee fay gus hal
work eve/wazero=wrong mal/wazero=wrong moe/wazero=wrong
wait 700
work
submit 1`)
	if next := describeJob(s.ledger.Job(2)); strings.Contains(next, "distrusts") {
		t.Errorf("seven sound machines could clear the engine, but the kernel's next job is %s", next)
	}
}

func TestKnownBug_contradicted_vouched_seal_stands(t *testing.T) {
	const fleet, miscompile = "lab ann bob cy dee eve fay", "work wasmtime=wrong"
	steps := "trusted " + fleet + "; vouch lab; engines; lead; attach " + fleet + "; start; wait 10; submit 1 vouched; " +
		miscompile + "; finish; unvouch lab; " + miscompile + "; wait 700; " + miscompile
	j := scriptOf(t, strings.ReplaceAll(steps, "; ", "\n")).ledger.Job(1)
	if j.Dispute() == nil && j.Unsettled() == 0 {
		t.Error("a second engine has contradicted the seal, which stands in no doubt")
	}
}

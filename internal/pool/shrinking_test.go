package pool

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// FuzzSmallPools has the machines of a few sound owners join, leave, pause and be banned in the course of a job.
// It must end if three owners are left at work, or at standard two whose trust no ban has taken.
func FuzzSmallPools(f *testing.F) {
	for seed := range uint64(200) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		r, random := newRig(t, ledger.DefaultRules()), rand.New(rand.NewPCG(seed, 0))
		r.lead()
		join := func(owner int, trusted bool) {
			name := fmt.Sprintf("m%d.class%d", len(r.ids), random.IntN(1+int(seed%3)))
			r.connection("attach", r.enrol(name, fmt.Sprint("owner", owner), trusted).ID())
		}
		owners := 3 + random.IntN(3)
		for owner := range owners {
			join(owner, true)
		}
		r.dispatcher.Start(r.now)
		kind := []string{"standard", "standard", "strict"}[random.IntN(3)]
		if err := r.submit(12, kind); err != nil {
			t.Fatal(err)
		}
		everBanned := map[uint32]bool{}
		for range 120 {
			w := r.ledger.Workers()[random.IntN(len(r.ids))]
			switch roll := random.IntN(100); {
			case roll < 20:
				r.wait(100 * time.Millisecond)
			case w.Left():
			case roll < 22:
				join(random.IntN(owners), false)
			case roll < 25:
				r.connection("detach", w.ID())
				r.must(&schema.Command{Op: &schema.Command_Leave{Leave: &schema.Leave{Worker: uint32(w.ID()), UnixNanos: 1}}})
			case roll < 27:
				r.setBanned(w.Name(), !w.Banned())
				everBanned[w.Owner()] = true
			case roll < 30:
				r.connection("pause", w.ID())
			case roll < 40:
				r.connection("attach", w.ID())
			case len(r.holds[w.ID()]) > 0:
				r.answer(w.ID(), r.holds[w.ID()][0].Span, "right", 1)
			}
		}
		var left []uint32
		for _, w := range r.ledger.Workers() {
			if r.holds[w.ID()] = nil; !w.Left() && !w.Banned() {
				r.connection("attach", w.ID())
				left = append(left, w.Owner())
			}
		}
		left = slices.Compact(slices.Sorted(slices.Values(left)))
		if len(left) >= 3 || len(left) == 2 && kind == "standard" && !everBanned[left[0]] && !everBanned[left[1]] {
			r.answerFor(15*time.Minute, rightly)
			r.wantSettled()
		}
	})
}

// FuzzPassingFaults runs jobs that rest on each other on a small pool. One machine gives a few wrong answers,
// bans are made and lifted, and leaders change. Every job must be sealed, and none disputed.
func FuzzPassingFaults(f *testing.F) {
	for seed := range uint64(100) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		random, rules := rand.New(rand.NewPCG(seed, 0)), ledger.DefaultRules()
		rules.ProbationShards, rules.GambleLimit = 10, 9*random.IntN(2)
		if random.IntN(3) == 0 {
			rules.RecheckBlocks = 1
		}
		r, trusted, kinds := newRig(t, rules), random.IntN(2) == 0, []string{"standard", "strict"}
		r.reload()
		for i := range 3 + random.IntN(3) {
			r.enrol(fmt.Sprintf("m%d.class%d", i, random.IntN(1+int(seed%2))), "", trusted)
		}
		if random.IntN(3) == 0 {
			r.must(&schema.Command{Op: &schema.Command_Vouch{Vouch: &schema.Vouch{Worker: 1, Vouched: true}}})
			kinds = append(kinds, "vouched")
		}
		r.leadWithAll()
		for _, options := range [][]string{nil, {"rests-on"}, {"rests-on"}} {
			if err := r.submit(8, append(options, kinds[random.IntN(len(kinds))])...); err != nil {
				t.Fatal(err)
			}
			faults := random.IntN(3)
			for began := r.now; r.finish() != nil; r.wait(100 * time.Millisecond) {
				if r.now > began+15*time.Minute {
					t.Fatalf("job %d is %v, and waits: %s", r.job, r.ledger.Job(r.job).State(), r.dispatcher.Waiting(r.job))
				}
				if r.now < began+2*time.Second {
					r.upset(random)
				}
				faults = r.answerWithFaults(random, faults)
			}
		}
		if disputed := r.ledger.DisputedJobs(); len(disputed) > 0 {
			t.Errorf("job %d is disputed", disputed[0].ID())
		}
	})
}

func (r *rig) upset(random *rand.Rand) {
	switch name := r.ledger.Workers()[random.IntN(len(r.ids))].Name(); random.IntN(20) {
	case 0:
		r.leadWithAll()
	case 1:
		r.setBanned(name, true)
		r.setBanned(name, false)
	}
}

// answerWithFaults answers every lease. Worker 2 is wrong now and then, up to so many times. It returns how many are left.
func (r *rig) answerWithFaults(random *rand.Rand, faults int) int {
	for _, w := range r.ledger.Workers() {
		for _, lease := range slices.Clone(r.holds[w.ID()]) {
			value := "right"
			if w.ID() == 2 && faults > 0 && random.IntN(3) == 0 {
				value, faults = "wrong", faults-1
			}
			r.answerLease(w.ID(), lease, value, 1)
		}
	}
	return faults
}

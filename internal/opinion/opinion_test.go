package opinion

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A follower takes a time over each call. It then gives no answer, or differs from the claims that it doubts.
type follower struct {
	takes  time.Duration
	silent bool
	doubts []int
	calls  atomic.Int32
}

func panelOf(followers map[string]*follower) *Panel[int] {
	return &Panel[int]{
		Followers: func() []string { return slices.Sorted(maps.Keys(followers)) },
		Ask: func(name string, claims []int) Verdict {
			f := followers[name]
			f.calls.Add(1)
			if time.Sleep(f.takes); f.silent {
				return Silent
			}
			if slices.ContainsFunc(claims, func(claim int) bool { return slices.Contains(f.doubts, claim) }) {
				return Differs
			}
			return Agrees
		},
	}
}

func TestEachCallerGetsWhatAllFollowersWouldTellItAlone(t *testing.T) {
	const claims = 8
	for seed := range uint64(200) {
		synctest.Test(t, func(t *testing.T) {
			random, followers := rand.New(rand.NewPCG(seed, 1)), map[string]*follower{}
			for _, name := range []string{"a", "b", "c", "d"}[:random.IntN(5)] {
				followers[name] = &follower{takes: time.Duration(random.IntN(60)) * time.Millisecond, silent: random.IntN(4) == 0, doubts: random.Perm(claims)[:random.IntN(4)]}
			}
			var callers sync.WaitGroup
			panel := panelOf(followers)
			for range 40 {
				claim, heard, agreed := random.IntN(claims), false, false
				for _, f := range followers {
					heard, agreed = heard || !f.silent, agreed || !f.silent && !slices.Contains(f.doubts, claim)
				}
				asked := slices.Repeat([]int{claim}, 1+random.IntN(2)*random.IntN(2*claimsPerRound))
				callers.Go(func() {
					if got := panel.Contradicts(asked); got != (heard && !agreed) {
						t.Errorf("seed %d: for claim %d it gave %v", seed, claim, got)
					}
				})
				time.Sleep(time.Duration(random.IntN(5)) * time.Millisecond)
			}
			callers.Wait()
			time.Sleep(time.Second) // for the calls that were not awaited
		})
	}
}

func TestACrowdCostsFewCallsAndASlowFollowerDelaysItOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow, quick := &follower{takes: time.Second}, &follower{takes: time.Millisecond}
		panel, began := panelOf(map[string]*follower{"a": slow, "b": quick}), time.Now()
		if panel.Contradicts([]int{0}) || time.Since(began) != secondAfter+quick.takes {
			t.Errorf("the first caller waited for %v", time.Since(began))
		}
		var callers sync.WaitGroup
		for claim := range 500 {
			callers.Go(func() { panel.Contradicts([]int{claim}) })
		}
		if callers.Wait(); slow.calls.Load() != 1 || quick.calls.Load() > 3 {
			t.Errorf("the followers had %d and %d calls", slow.calls.Load(), quick.calls.Load())
		}
		time.Sleep(slow.takes)
	})
}

package dispatch

import (
	"math/rand/v2"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/reduce"
)

func TestOneLongGapIsCutIntoTheJobsPages(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 100 {
		c := &contract.Contract{
			Shards:  1 + random.Uint64N(1<<random.IntN(22)),
			Outputs: []contract.Output{{Name: "loss", Type: contract.I64, Length: 1 << random.IntN(18), Reduce: contract.Sum}},
		}
		pages := reduce.Kept(c)
		u := newUncut(c.Shards, pages[0].Size())
		u.add(gap{0, c.Shards})
		for _, at := range random.Perm(len(pages)) {
			if got := u.cut(pages[at].End()-1, 63); got != pages[at] {
				t.Fatalf("%d shards: got %v, want %v", c.Shards, got, pages[at])
			}
		}
		if u.shards != 0 || u.starts.Len() != 0 {
			t.Fatalf("%d of %d shards are left", u.shards, c.Shards)
		}
	}
}

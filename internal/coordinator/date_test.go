package coordinator

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/replica"
)

func TestAMinorityOfWrongClocksDoesNotMoveTheDate(t *testing.T) {
	truth := time.Date(2027, 1, 10, 0, 0, 0, 0, time.UTC)
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		size := 3 + 2*random.IntN(2)
		clocks := make([]time.Time, size)
		for i, place := range random.Perm(size) {
			offBy := 10 * time.Second
			if i < size/2 {
				offBy = 50 * 365 * 24 * time.Hour >> random.IntN(20)
			}
			clocks[place] = truth.Add(time.Duration((2*random.Float64() - 1) * float64(offBy)))
		}
		var others []replica.ClockReading
		for _, said := range clocks[1 : size-random.IntN(2)] { // one may never have been heard
			ago := time.Duration(random.Int64N(int64(time.Hour)))
			others = append(others, replica.ClockReading{Said: said.Add(-ago), HeardAt: clocks[0].Add(-ago)})
		}
		if off := agreedDate(clocks[0], others, truth.Add(-time.Second)).Sub(truth); off.Abs() > 2*ClockTolerance+10*time.Second {
			t.Fatalf("seed %d: with %d of the clocks %v, the date is off by %v", seed, len(others)+1, clocks, off)
		}
	}
}

func TestTheDateComesBackOnceMostClocksArePutRight(t *testing.T) {
	truth := time.Date(2027, 1, 10, 0, 0, 0, 0, time.UTC)
	ahead, right := truth.AddDate(1, 0, 0), replica.ClockReading{Said: truth, HeardAt: truth}
	for _, others := range [][]replica.ClockReading{nil, {right}, {right, {Said: ahead, HeardAt: truth}}} {
		if got := agreedDate(truth, others, ahead); !got.Equal(truth) {
			t.Errorf("beside %v, the date is %v", others, got)
		}
	}
}

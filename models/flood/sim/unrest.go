package sim

import (
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

const (
	// WettestYears is the share of all in which most damage is done.
	WettestYears = 0.2
	// MostLost is a share of a flood's water that would move a river's level by a few millimetres. Rounding usually loses a thousandth of that.
	MostLost = 1e-3
	// The floods of those years may on average be filling by mostFilling, and rising somewhere by mostRising, in metres
	// an hour. At Muncie a filling of 0.6% leaves the loss 2% low, and one of 3.5% leaves it 14% low.
	mostFilling, mostRising = 0.02, 0.05
	// A flood that was cut short may not have reached the floors. So it counts by the damage of so many more hours of its rise.
	risingHours = 12
)

// Excess returns how fast a flood was still changing, in times what a study's may on average.
func Excess(b hydro.Balance) float64 {
	return max(math.Abs(b.Filling)/mostFilling, max(b.Rising, b.Opening)/mostRising)
}

// Unrest is UnrestOutput, which sums up how far full mode's floods were from having settled.
// The floods that do the damage, and those through each breach, are judged apart, since they may be few.
type Unrest struct {
	// Wettest is of the years in which any peak is among the WettestYears, and Costly of all by their later loss, both with their levees holding.
	Wettest, Costly WeightedSum
	// Breached is, for each reach, of the floods in which it fails.
	Breached []WeightedSum
	// Leaky counts the floods that lost or gained more than MostLost.
	Leaky float64
}

// WeightedSum is of [Excess], over some floods.
type WeightedSum struct{ Sum, Weight float64 }

// Mean returns zero if there were no floods.
func (w WeightedSum) Mean() float64 {
	if w.Weight == 0 {
		return 0
	}
	return w.Sum / w.Weight
}

// Add counts a flood.
func (w *WeightedSum) Add(flood hydro.Balance, weight float64) {
	w.Sum, w.Weight = w.Sum+float64(weight*Excess(flood)), w.Weight+weight
}

func (u *Unrest) addHeld(d *draw, held outcome, cents int64) {
	if chance.NormalAbove(slices.Max(d.scores[:])) < WettestYears {
		u.Wettest.Add(held.Balance, 1)
	}
	u.Costly.Add(held.Balance, float64(cents))
	u.countLeak(held.Balance)
}

func (u *Unrest) addFailure(failed failure) {
	for reach, breach := range failed.breaches {
		if breach.Failed {
			u.Breached[reach].Add(failed.Balance, failed.chance)
		}
	}
	u.countLeak(failed.Balance)
}

func (u *Unrest) countLeak(flood hydro.Balance) {
	if math.Abs(flood.Lost()) > MostLost {
		u.Leaky++
	}
}

// UnrestLength returns that of UnrestOutput.
func UnrestLength(reaches int) int { return 5 + 2*reaches }

// Row returns the output.
func (u *Unrest) Row() []float64 {
	row := []float64{u.Leaky}
	for _, w := range append([]WeightedSum{u.Wettest, u.Costly}, u.Breached...) {
		row = append(row, w.Sum, w.Weight)
	}
	return row
}

// ReadUnrest undoes Row.
func ReadUnrest(row []float64) Unrest {
	var sums []WeightedSum
	for pair := range slices.Chunk(row[1:], 2) {
		sums = append(sums, WeightedSum{pair[0], pair[1]})
	}
	return Unrest{sums[0], sums[1], sums[2:], row[0]}
}

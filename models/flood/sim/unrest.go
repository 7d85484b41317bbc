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
	// UnrestLength is that of UnrestOutput.
	UnrestLength = 5
)

// Excess returns how fast a flood was still changing, in times what a study's may on average.
func Excess(b hydro.Balance) float64 {
	return max(math.Abs(b.Filling)/mostFilling, b.Rising/mostRising)
}

// Unrest is UnrestOutput, which sums up how far full mode's floods were from having settled.
// The floods through a breach are judged apart, since they may be few and yet do all the damage.
type Unrest struct {
	// Wettest is of the years in which any peak is among the WettestYears, with their levees holding.
	Wettest, Breached WeightedSum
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

func (u *Unrest) add(d *draw, floods yearFloods) {
	count := func(among *WeightedSum, flood hydro.Balance, weight float64) {
		among.Sum, among.Weight = among.Sum+weight*Excess(flood), among.Weight+weight
		if math.Abs(flood.Lost()) > MostLost {
			u.Leaky++
		}
	}
	wet := 0.0
	if chance.NormalAbove(slices.Max(d.scores[:])) < WettestYears {
		wet = 1
	}
	count(&u.Wettest, floods.held.Balance, wet)
	if floods.chance > 0 {
		count(&u.Breached, floods.failed.Balance, floods.chance)
	}
}

// Row returns the output.
func (u *Unrest) Row() []float64 {
	return []float64{u.Wettest.Sum, u.Wettest.Weight, u.Breached.Sum, u.Breached.Weight, u.Leaky}
}

// ReadUnrest undoes Row.
func ReadUnrest(row []float64) Unrest {
	return Unrest{WeightedSum{row[0], row[1]}, WeightedSum{row[2], row[3]}, row[4]}
}

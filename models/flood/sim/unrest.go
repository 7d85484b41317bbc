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
	// mostMissed is the share of the average loss that may come only after the floods have ended.
	// One year that has just topped a levee can make that much, so full mode allows its standard error too, but never over mostMissedByLuck.
	mostMissed, mostMissedByLuck = 0.05, 0.5
)

// Excess returns how fast a flood was still changing, in times what a study's may on average.
func Excess(b hydro.Balance) float64 {
	return max(math.Abs(b.Filling)/mostFilling, max(b.Rising, b.Opening)/mostRising)
}

// Unrest is UnrestOutput, which sums up how far full mode's floods were from having settled, by their weights.
// The floods through each breach are judged apart, since they may be few.
type Unrest struct {
	// Wettest is of the years in which any peak is among the WettestYears, with their levees holding.
	Wettest WeightedSum
	// Breached is, for each reach, of the floods in which it fails.
	Breached []WeightedSum
	// Leaky counts the floods that lost or gained more than MostLost.
	Leaky float64
}

// LateLosses is LateOutput, which does the same for their losses.
type LateLosses struct {
	// Losses is of all years, and Scatter the sum of the squares of what each adds by going on.
	Losses
	Scatter float64
}

// LateLength is that of LateOutput.
const LateLength = 3

// Row returns the output.
func (l *LateLosses) Row() []float64 { return []float64{l.AtEnd, l.Later, l.Scatter} }

// ReadLateLosses undoes Row.
func ReadLateLosses(row []float64) LateLosses { return LateLosses{Losses{row[0], row[1]}, row[2]} }

// Losses is what floods cost at their ends, and what they would if they went on until they had settled.
// No rate of rising can stand in for that: a polder may fill for days before its water comes to a house.
type Losses struct{ AtEnd, Later float64 }

// Add counts a flood.
func (l *Losses) Add(flood Losses, weight float64) {
	l.AtEnd, l.Later = l.AtEnd+float64(weight*flood.AtEnd), l.Later+float64(weight*flood.Later)
}

// Missed returns the share of the later loss that the floods' ends leave out, and whether that is too much.
// It takes the standard error of the loss that they leave out.
func (l Losses) Missed(doubt float64) (share float64, tooMuch bool) {
	share = 1 - l.AtEnd/l.Later
	return share, l.Later > 0 && share > min(mostMissed+doubt/l.Later, mostMissedByLuck)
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

func (u *Unrest) addHeld(d *draw, held outcome) {
	if chance.NormalAbove(slices.Max(d.scores[:])) < WettestYears {
		u.Wettest.Add(held.Balance, d.weight)
	}
	u.countLeak(held.Balance)
}

func (u *Unrest) addFailure(failed failure, weight float64) {
	for reach, breach := range failed.breaches {
		if breach.Failed {
			u.Breached[reach].Add(failed.Balance, weight*failed.chance)
		}
	}
	u.countLeak(failed.Balance)
}

func (l *LateLosses) addYear(year Losses, weight float64) {
	added := weight * (year.Later - year.AtEnd)
	l.Add(year, weight)
	l.Scatter += added * added
}

func (u *Unrest) countLeak(flood hydro.Balance) {
	if math.Abs(flood.Lost()) > MostLost {
		u.Leaky++
	}
}

// UnrestLength returns that of UnrestOutput.
func UnrestLength(reaches int) int { return 3 + 2*reaches }

// Row returns the output.
func (u *Unrest) Row() []float64 {
	row := []float64{u.Leaky}
	for _, w := range append([]WeightedSum{u.Wettest}, u.Breached...) {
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
	return Unrest{sums[0], sums[1:], row[0]}
}

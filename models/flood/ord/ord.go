// Package ord turns simulated years into the tables of the Oasis Open Results
// Data standard: average loss (PALT) and exceedance probability (EPT).
package ord

import (
	"fmt"
	"io"
	"math"
	"slices"
)

// ReturnPeriods are the rows of an EPT, in years, as far as the record reaches.
var ReturnPeriods = []int{10000, 5000, 1000, 500, 250, 200, 150, 100, 75, 50, 30, 25, 20, 10, 5, 2}

// Moments is a PALT row: the mean and standard deviation of all years' losses.
type Moments struct{ Mean, SD float64 }

// MomentsOf takes each year's total loss, zeros included.
func MomentsOf(losses []float64) Moments {
	var sum, squares float64
	for _, loss := range losses {
		sum += loss
		squares += float64(loss * loss) // not fused, so that every processor prints the same
	}
	return MomentsFromSums(float64(len(losses)), sum, squares)
}

// MomentsFromSums takes the sum of the years' total losses, and of their squares.
func MomentsFromSums(years, sum, squares float64) Moments {
	m := Moments{Mean: sum / years}
	if years > 1 {
		m.SD = math.Sqrt(max(squares-float64(sum*m.Mean), 0) / (years - 1))
	}
	return m
}

// Ranking is one loss for each year, largest first.
type Ranking []float64

// Rank sorts a copy of the years' losses.
func Rank(losses []float64) Ranking {
	ranking := slices.Clone(losses)
	slices.Sort(ranking)
	slices.Reverse(ranking)
	return ranking
}

// Loss returns the loss that is passed once in period years, which must lie
// between 1 and the number of years ranked.
func (r Ranking) Loss(period float64) float64 {
	years := float64(len(r))
	rank := math.Floor(years / period)
	if rank*period == years {
		return r[int(rank)-1]
	}
	larger, smaller := r[int(rank)-1], r[int(rank)]
	return smaller + (larger-smaller)*(period-years/(rank+1))/(years/rank-years/(rank+1))
}

// TailMean returns the mean of the losses from Loss(period) upward: the TVaR.
func (r Ranking) TailMean(period float64) float64 {
	years := float64(len(r))
	rank := math.Floor(years / period)
	var sum float64
	for _, loss := range r[:int(rank)] {
		sum += loss
	}
	if rank*period == years {
		return sum / rank
	}
	return (sum + r.Loss(period)) / (rank + 1)
}

// Sampling says what the losses are. It is PALT's SampleType and EPT's EPCalc.
type Sampling int

// The two that both tables share.
const (
	MeanDamage      Sampling = 1 // from central values
	FullUncertainty Sampling = 2
)

// SamplingOf returns the code of a study with or without uncertainty.
func SamplingOf(uncertainty bool) Sampling {
	if uncertainty {
		return FullUncertainty
	}
	return MeanDamage
}

// WritePALT writes the period average loss table.
func WritePALT(w io.Writer, sampling Sampling, m Moments) error {
	_, err := fmt.Fprintf(w, "SummaryId,SampleType,MeanLoss,SDLoss\n1,%d,%.6f,%.6f\n", sampling, m.Mean, m.SD)
	return err
}

// WriteEPT writes the exceedance probability table, from a ranking of each
// year's largest event (OEP) and one of each year's total (AEP). Those reach as far as the longest period.
func WriteEPT(w io.Writer, sampling Sampling, largest, total Curve, longest float64) error {
	text := []byte("SummaryId,EPCalc,EPType,ReturnPeriod,Loss\n")
	for i, measure := range []func(float64) float64{largest.Loss, largest.TailMean, total.Loss, total.TailMean} {
		for _, period := range ReturnPeriods {
			if float64(period) <= longest {
				text = fmt.Appendf(text, "1,%d,%d,%d.000000,%.6f\n", sampling, i+1, period, measure(float64(period)))
			}
		}
	}
	_, err := w.Write(text)
	return err
}

package damage

import (
	"math"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
)

func TestCorrelatedBuildingsKeepTheirOwnSpread(t *testing.T) {
	const years, value, mean, sd = 20_000, 1e6, 0.5, 0.1
	curve := Curve{Points: []Point{{Share: certain(mean), SD: sd}}, Normal: true}
	numbers := make([]uint64, years)
	for year := range numbers {
		numbers[year] = uint64(year)
	}
	for _, correlation := range []float64{0, 0.3, 1} {
		p := &Portfolio{
			Occupancies: []Occupancy{{Structure: curve, Contents: curve, Value: certain(1)}}, Correlation: correlation,
			Buildings: []Building{{ID: 1, Structure: value}, {ID: 2, Contents: value}},
		}
		pricer, losses := NewPricer(p, chance.Source{}), [2][]float32{}
		pricer.SetYears(numbers)
		for building := range losses {
			losses[building] = slices.Repeat([]float32{1}, years)
			pricer.Price(building, losses[building])
		}
		var sum, squares, products float64
		for year := range years {
			a, b := (float64(losses[0][year])/value-mean)/sd, (float64(losses[1][year])/value-mean)/sd
			sum, squares, products = sum+a, squares+a*a, products+a*b
		}
		if math.Abs(sum/years) > 0.025 || math.Abs(squares/years-1) > 0.03 || math.Abs(products/years-correlation) > 0.03 {
			t.Errorf("a correlation of %v gives a mean score of %v, a variance of %v and a covariance of %v", correlation, sum/years, squares/years, products/years)
		}
		if alone := lossOf(p, 777, &p.Buildings[1], 1); math.Abs(float64(alone)-float64(losses[1][777])) > 0.5 {
			t.Errorf("a year loses %d alone, and %v among others", alone, losses[1][777])
		}
	}
}

package flood

import (
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/portable"
)

// leastChance stands for that of a flood beyond a distribution's end.
const leastChance = 1e-6

// A pricedLadder is a site's floods, smallest first, and their rough losses.
type pricedLadder struct {
	floods    []solved
	portfolio *damage.Portfolio
	losses    []float64
}

func priceLadder(floods []solved, portfolio *damage.Portfolio) pricedLadder {
	l := pricedLadder{floods: floods, portfolio: portfolio}
	for i, flood := range floods {
		floods[i].chance = max(flood.chance, leastChance)
		l.losses = append(l.losses, roughLoss(flood.depths[1:], portfolio))
	}
	return l
}

// parts returns each flood's part of the average loss, if every chance is multiplied by a factor.
func (l pricedLadder) parts(factor float64) []float64 {
	parts := sharesOfYears(l.floods, func(flood solved) float64 { return min(factor*flood.chance, 1) })
	for i, loss := range l.losses {
		parts[i] *= loss
	}
	return parts
}

// nearFloods is the floods of a ladder that one return period stands for.
type nearFloods struct {
	share    float64 // of the average loss
	rungs    []int   // that do damage
	meanLoss float64 // in the years in which they do any damage
}

// moved returns the share by which their loss changes, given two rows of depths for the flood that stands for them.
// One that barely does damage may do many times as much on other cells, which says little of the costly ones near it.
func (n nearFloods) moved(from, to []float64, portfolio *damage.Portfolio) float64 {
	loss := roughLoss(from[1:], portfolio)
	if loss+n.meanLoss == 0 {
		return 0
	}
	return (roughLoss(to[1:], portfolio) - loss) / max(loss, n.meanLoss)
}

// nearEach gives each flood to the nearest of some periods. If none does damage, as behind levees that hold, the first has the whole share.
func (l pricedLadder) nearEach(periods []float64) []nearFloods {
	near, years, parts := make([]nearFloods, len(periods)), make([]float64, len(periods)), l.parts(1)
	whole, nearest := total(parts), 0
	if whole == 0 {
		near[0].share = 1
	}
	for rung, part := range parts {
		chance := l.floods[rung].chance
		for nearest+1 < len(periods) && chance*chance*periods[nearest]*periods[nearest+1] < 1 {
			nearest++
		}
		if part > 0 {
			near[nearest].share += part / whole
			near[nearest].rungs = append(near[nearest].rungs, rung)
			years[nearest] += part / l.losses[rung]
			near[nearest].meanLoss = near[nearest].share * whole / years[nearest]
		}
	}
	return near
}

// withChancesTimes returns by what the average loss is multiplied if every chance is by a factor.
func (l pricedLadder) withChancesTimes(factor float64) float64 {
	if whole := total(l.parts(1)); whole > 0 {
		return total(l.parts(factor)) / whole
	}
	return factor
}

// chanceOfWater returns that of a year's flood holding more than some cubic metres.
func (l pricedLadder) chanceOfWater(water float64) float64 {
	above := slices.IndexFunc(l.floods, func(flood solved) bool { return total(flood.tiles) >= water })
	if above < 0 {
		return l.floods[len(l.floods)-1].chance
	} else if above == 0 {
		return l.floods[0].chance
	}
	low, high := l.floods[above-1], l.floods[above]
	return low.chance * portable.Pow(high.chance/low.chance, (water-total(low.tiles))/(total(high.tiles)-total(low.tiles)))
}

// lossOfChance returns the loss that a year passes with a chance.
func (l pricedLadder) lossOfChance(chance float64) float64 {
	above := slices.IndexFunc(l.floods, func(flood solved) bool { return flood.chance <= chance })
	if above < 0 {
		return l.losses[len(l.losses)-1]
	} else if above == 0 {
		return l.losses[0]
	}
	low, high := l.floods[above-1].chance, l.floods[above].chance
	return l.losses[above-1] + (l.losses[above]-l.losses[above-1])*portable.Log(chance/low)/portable.Log(high/low)
}

func total(values []float64) (sum float64) {
	for _, value := range values {
		sum += value
	}
	return sum
}

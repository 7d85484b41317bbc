package study

import (
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
)

func TestCostsThatWouldMisleadAreRefused(t *testing.T) {
	priced := func(keys string) brook.Site {
		return withChanges(brook.Coast().Append("study.toml", "[economics]\ndiscount_rate = 0.03\nperiod = 50\n"), keys)
	}
	const raised, buyOut = "raise_floors = 1\n", "\n[[scenario]]\nname = 'y'\nagainst = 'x'\nremove_where = { id = 101 }\ncost = 5\n"
	for keys, without := range map[string]int{
		raised + "cost = 9" + buyOut:                     0,
		raised + "cost = 4" + buyOut + raised:            0,
		"value_factor = 2" + buyOut + "value_factor = 2": 1,
		"sea_rise = 0.1" + buyOut + "sea_rise = 0.1":     1,
	} {
		if y := load(t, priced(keys)).Scenarios[2]; y.Without != without || !y.IsMeasure {
			t.Errorf("%s: it is taken in scenario %d", keys, y.Without)
		}
	}
	checkRefusals(t, map[string]brook.Site{
		"which needs [economics]":             withChanges(brook.New(), raised+"cost = 5"),
		"it changes nothing":                  priced("cost = 5"),
		"which is 0.03 for 3%, is 3":          priced(raised+"cost = 5").Replace("study.toml", "rate = 0.03", "rate = 3"),
		"and economics.period":                priced(raised+"cost = 5").Replace("study.toml", "period = 50", ""),
		"cost is -5":                          priced(raised + "cost = -5"),
		"annual_cost is NaN":                  priced(raised + "annual_cost = nan"),
		"cost plus annual_cost is 0":          priced(raised + "cost = 0"),
		"x has the key value_factor":          priced("value_factor = 2" + buyOut),
		"in the sea, which no measure buys":   priced(raised + "cost = 5\nsea_rise = 0.1"),
		"in the values, which no measure buy": priced(raised + "cost = 5\nvalue_factor = 2"),
		"give the whole cost of its changes":  priced(raised + "cost = 9" + buyOut + raised),
	})
}

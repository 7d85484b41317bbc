package report

import (
	"fmt"
	"math"

	"github.com/tidepool-compute/tidepool/models/flood"
)

// DescribeCells says what the size of the terrain's cells, and of the solver's, does to the losses.
func DescribeCells(results *flood.Results) (facts []Fact) {
	if results.Cells == nil {
		return nil
	}
	if share := results.Cells.SplitError; share != nil {
		facts = append(facts, Fact{"Cell size", fmt.Sprintf("Solving the same ground in far smaller cells could move the baseline's average by up to about %.0f%%.", math.Ceil(100**share))})
	}
	choice := results.Cells.Subgrid
	if choice.Size == 1 {
		return facts
	}
	text := fmt.Sprintf("Each of the solver's cells holds %[1]d × %[1]d of the terrain's (subgrid = %[1]d).", choice.Size)
	switch {
	case choice.Against > 0:
		text += fmt.Sprintf(" Against subgrid = %d, that moves the pilot floods' depths by %.1f cm, and their chances by %.1f%%.", choice.Against, 100*choice.LevelError, 100*choice.Error)
	case choice.Chosen:
		text += " No smaller ones fit a shard, so their error is not known."
	}
	return append(facts, Fact{"Sub-grid", text})
}

// CellFacts stand beside the range.
func (p page) CellFacts() []Fact { return DescribeCells(p.Results) }

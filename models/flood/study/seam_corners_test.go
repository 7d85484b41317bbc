package study

import (
	"os"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/grid"
)

func TestATileInMetresThatIsBlurredOverTwoCellsIsFoundAtMuncie(t *testing.T) {
	const path, lowered = "../muncie/data/terrain.asc", 900
	text, _ := os.ReadFile(path)
	g, err := grid.Parse(path, text)
	if err != nil {
		t.Fatal(err)
	}
	for cell, height := range g.Values {
		across, down := cell%g.Columns-g.Columns/2, cell/g.Columns-g.Rows/2
		inside := min(max(float64(g.Rows/4-max(across, -across)-max(down, -down))/2, 0), 1)
		g.Values[cell] = (height - lowered) * (1 - inside + inside*0.3048)
	}
	if (surface{g, foot, foot.toSI(g.CellSize)}).checkSeams() == nil {
		t.Error("it passes")
	}
}

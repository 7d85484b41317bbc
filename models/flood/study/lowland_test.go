package study_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/grid"
	"github.com/tidepool-compute/tidepool/models/flood/muncie"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// Two surveys of a Muncie that is 900 ft lower: east of its middle, and in it.
const (
	besideTheTile = `x,y,ground_ft,feature
413551.8,1800245.9,36.99,channel
413347.7,1800297.0,37.78,channel
413243.8,1800346.3,37.78,channel
413112.2,1800444.0,41.39,channel
413000.3,1800600.2,40.73,channel
412180,1801220,51.26,crest
412100,1801300,49.49,crest
412020,1801380,49.47,crest
411940,1801460,49.45,crest
411860,1801540,49.40,crest
`
	onTheTile = besideTheTile + "409056.5,1802749.0,44.62,\n"
)

// lowland loads such a Muncie, without its buildings' own grounds. The heights of a tile in its middle are multiplied by a factor.
// A mosaic that was resampled has cells of every height between that tile's and its neighbour's.
func lowland(t *testing.T, factor float64, survey string) (*study.Study, error) {
	dir := t.TempDir()
	if err := muncie.Write(dir); err != nil {
		t.Fatal(err)
	}
	edit := func(name string, change func([]byte) []byte) {
		text, _ := os.ReadFile(filepath.Join(dir, name)) // which may be new
		if err := os.WriteFile(filepath.Join(dir, name), change(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	edit("survey.csv", func([]byte) []byte { return []byte(survey) })
	edit("buildings.csv", func(text []byte) []byte { return bytes.Replace(text, []byte("ground_ft"), []byte("unread"), 1) })
	edit("terrain.asc", func(text []byte) []byte {
		var changed bytes.Buffer
		g, _ := grid.Parse("", text)
		_ = grid.Field{Frame: g.Frame, At: func(cell int) float64 { // a buffer takes anything
			across, down := cell%g.Columns-g.Columns/2, cell/g.Columns-g.Rows/2
			inside := min(max(float64(g.Rows/4-max(across, -across)-max(down, -down))/4, 0), 1)
			return (g.Values[cell] - 900) * (1 - inside + inside*factor)
		}}.Write(&changed)
		return changed.Bytes()
	})
	return study.Load(filepath.Join(dir, muncie.StudyFile), func(f *study.File) {
		f.Years, f.Flows.Sizes, f.Flows.ExtraSizes, f.Inflow.CalmFlow = 10_000, 6, new(0), new(200.0)
		f.Terrain.Survey, f.Terrain.Unchecked = "survey.csv", false
	})
}

func TestASurveyedPointOnABlurredTileShowsItsUnit(t *testing.T) {
	if _, err := lowland(t, 1, onTheTile); err != nil {
		t.Error(err)
	}
	if _, err := lowland(t, 0.3048, onTheTile); !strings.Contains(fmt.Sprint(err), "have another unit there") {
		t.Errorf("got %v", err)
	}
}

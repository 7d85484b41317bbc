package report_test

import (
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
)

func TestTheHeadlineGivesTheFitOrSaysNotCalibrated(t *testing.T) {
	t.Parallel()
	if page := write(t, run(t, brook.Mapped("depth")))("report.html"); !strings.Contains(page, "not calibrated") {
		t.Error("a study without evidence does not say so")
	}
	site := brook.New().Replace("study.toml", "[terrain]", "[terrain]\nsurvey = 's.csv'").Append("s.csv", "x,y,ground_m\n850,450,101.3\n").
		Append("study.toml", "[[observed]]\nname = '<May>'\nsize = 1\npoints = 'o.csv'\n").Append("o.csv", "name,x,y,observed_m\nhill,850,850,100.97\nbed,850,450,101.5\n")
	page := write(t, run(t, site))("report.html")
	for text, want := range map[string]bool{
		"is unchecked": false, "The banks and levees are unchecked": true, "not calibrated": false, "fits 2 levels of 1 observed flood with an RMSE of 0.2": true, "leaves 1 of those points dry": true,
		"1 surveyed height with an RMSE of 0.10 m": true, "Flood &lt;May&gt;, of 1": true, "1 point, from 101.30": true, "0.30 at hill": true,
	} {
		if strings.Contains(page, text) != want {
			t.Errorf("the page should have %q: %v", text, want)
		}
	}
}

func TestMarksThatTheModelLeavesDryCalibrateNothing(t *testing.T) {
	t.Parallel()
	site := brook.New().Append("study.toml", "[[observed]]\nsize = 1\npoints = 'o.csv'\n").Append("o.csv", "x,y,observed_m\n850,850,101.4\n")
	if page := write(t, run(t, site))("report.html"); !strings.Contains(page, "not calibrated: the model leaves every observed point dry") || strings.Contains(page, "It fits") || !strings.Contains(page, "The terrain is unchecked") {
		t.Error("water that is 400 m from the only mark passes for a fit")
	}
}

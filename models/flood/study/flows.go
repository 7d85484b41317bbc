package study

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

const (
	// maxSkew is where a Pearson III's likeliest value becomes its bound. No river's record fits one beyond.
	maxSkew = 2
	// maxFlow, in cubic metres a second, is several times the Amazon in flood.
	maxFlow = 2e6
	// maxRecordYears is longer than the Nile's.
	maxRecordYears = 2000
	// checkedSizes is how many floods full mode solves first, to see that they make sense.
	checkedSizes = 8
	usualSizes   = 32
	// maxSizes is far past the point where more flood sizes change the answer.
	maxSizes = 4096
)

// hasRiverGauge reports whether [flows] says anything of the river's peaks.
func (f *File) hasRiverGauge() bool {
	flows := f.Flows
	return flows.Peaks != "" || cmp.Or(flows.LogMean, flows.LogSD, flows.LogSkew) != nil || flows.peaksFile != peaksFile{Sizes: usualSizes}
}

// flows reads the distribution of each year's leading peak.
func (l *loader) flows() (err error) {
	f := l.file
	var gauge sim.Gauge
	if f.Sea != nil && !f.seaDrives() && (f.Sea.peaksFile != peaksFile{} || len(f.origins()) == 0) {
		return errors.New("sea: a study needs the distribution of a year's peak; give sea.maxima, or else that of [flows]")
	}
	if f.leads(Rain) {
		return l.rainLadder()
	}
	if f.leads(Sea) {
		l.Flow, f.Sea.Sizes = l.elevation, cmp.Or(f.Sea.Sizes, usualSizes)
		if gauge, err = l.seaGauge(); err != nil {
			return err
		}
		return l.ladder("sea", gauge, f.Sea.peaksFile, waterLevel)
	}
	if l.Flow, err = flowUnit(f.Flows.Unit); err != nil {
		return err
	}
	if gauge, err = l.gauge(); err != nil {
		return err
	}
	if !scaled(&hydro.River{Inflows: l.baseline.Site.River.Inflows}) {
		return errors.New("no inflow follows the peaks of [flows]; give an [inflow] that has no flow of its own")
	}
	return l.ladder("flows", gauge, f.Flows.peaksFile, flowRate)
}

// ladder sets the sizes of the floods to solve, from the keys of a section.
func (l *loader) ladder(section string, gauge sim.Gauge, f peaksFile, size quantity) error {
	l.Ladder = sim.Ladder{Gauge: gauge, Rungs: f.Sizes, Lowest: l.Flow.toSI(f.Lowest), Highest: l.Flow.toSI(f.Highest)}
	if f.Lowest != 0 {
		l.Ladder.Under = max(f.Sizes/8, 1)
		l.Ladder.Rungs += l.Ladder.Under
	}
	if l.ExtraSizes = f.Sizes * 3 / 2; f.ExtraSizes != nil {
		l.ExtraSizes = *f.ExtraSizes
	}
	l.baseline.Peaks = sim.Peaks{Gauge: gauge, Factor: chance.Triangle{Min: 1, Mode: 1, Max: 1}}

	least, most := size.least/l.Flow.SI, size.most/l.Flow.SI
	fitted := gauge.Fitted()
	if err := checkBounds(
		bound{section + ".sizes", float64(f.Sizes), 2, maxSizes},
		bound{section + ".extra_sizes", float64(l.ExtraSizes), 0, float64(2 * f.Sizes)},
		bound{section + ".lowest", f.Lowest, least, most},
		bound{section + ".highest", f.Highest, least, most},
		bound{section + ".dry_below", f.DryBelow, least, most},
		bound{"the skew or shape of the " + section, fitted.Shape, -maxSkew, maxSkew},
		bound{"the 1,000-year " + l.SizeName(), fitted.Flow(1000) * gauge.Unit / l.Flow.SI, least + 0.001, most},
	); err != nil {
		return err
	}
	if l.Mode == sim.Fast {
		return l.checkLadder(section)
	}
	l.Ladder, l.ExtraSizes = sim.Ladder{Gauge: gauge, Rungs: checkedSizes}, 0
	return nil
}

// SizeName returns what a flood's size is.
func (s *Study) SizeName() string {
	if s.Ladder.Gauge.Levels {
		return "sea level"
	}
	if slices.Contains(rainDepth.units, s.Flow) {
		return "rain"
	}
	return "flow"
}

// checkLadder refuses flood sizes that would leave the tabled losses to extrapolation.
func (l *loader) checkLadder(section string) error {
	lowest, highest := l.Ladder.Size(l.Ladder.Under), l.Ladder.Size(l.Ladder.Rungs-1)
	if !(lowest < highest) || l.Ladder.Lowest != 0 && l.Ladder.Lowest >= highest {
		return fmt.Errorf("%[1]s.lowest must be below %[1]s.highest; set both", section)
	}
	return l.checkLadderReaches(section, 1)
}

func (l *loader) checkLadderReaches(section string, factor float64) error {
	gauge := &l.Ladder.Gauge
	if rare := factor * gauge.Unit * gauge.Fitted().Flow(1000); l.Ladder.Size(l.Ladder.Rungs-1) < rare {
		return fmt.Errorf("%s.highest is below the 1,000-year %s of %.5g %s; raise it, or leave it out", section, l.SizeName(), rare/l.Flow.SI, l.Flow.Name)
	}
	return nil
}

func (l *loader) gauge() (sim.Gauge, error) {
	f := l.file.Flows
	f.Distribution = cmp.Or(f.Distribution, "log-pearson-3")
	gauge := sim.Gauge{Unit: l.Flow.SI}
	keys, given := "log_mean, log_sd and log_skew", []*float64{f.LogMean, f.LogSD, f.LogSkew}
	others := []*float64{f.Location, f.Scale, f.Shape}
	switch strings.ToLower(f.Distribution) {
	case "log-pearson-3", "lp3":
	case "gev":
		gauge.Frequency.Family = chance.GEV
		keys, given, others = "location, scale and shape", others, given
	default:
		return gauge, fmt.Errorf(`flows.distribution is %q, but must be "log-pearson-3" or "gev"`, f.Distribution)
	}
	if f.RecordYears != 0 && f.Peaks == "" { // peaks say their own number
		gauge.Years = f.RecordYears
		if err := checkBounds(bound{"flows.record_years", float64(gauge.Years), minPeaks, maxRecordYears}); err != nil {
			return gauge, err
		}
	}
	none := make([]*float64, len(given))
	switch {
	case f.Peaks != "" && slices.Equal(given, none) && slices.Equal(others, none):
		var err error
		gauge.Record, err = l.readPeaks()
		gauge.Unit = l.PeakUnit.SI
		return gauge, err
	case f.Peaks == "" && !slices.Contains(given, nil) && slices.Equal(others, none):
		gauge.Frequency.Location, gauge.Frequency.Scale, gauge.Frequency.Shape = *given[0], *given[1], *given[2]
		return gauge, checkBounds(bound{"the spread of the flows (log_sd or scale)", *given[1], 1e-9, 1e9})
	}
	return gauge, fmt.Errorf("flows: %s takes either peaks or all of %s, and nothing else", f.Distribution, keys)
}

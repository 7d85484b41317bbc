// Package study reads a flood study's files, checks them, and converts them to
// the kernel's inputs. An error names the file, and the row or key.
//
// What it hands the kernel is made by single IEEE operations only, so the same
// files give the same bytes on every platform.
package study

import (
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/syspath"
	"github.com/tidepool-compute/tidepool/models/flood/crs"
	"github.com/tidepool-compute/tidepool/models/flood/curvefile"
	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/grid"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/walls"
)

// Baseline is the name of the study without any scenario's changes.
const Baseline = "baseline"

const (
	// maxYears keeps a year's number exact as an f64.
	maxYears = 1e15
	// maxYearsPerShard keeps a shard short, and its row of years' losses small.
	maxYearsPerShard = 100_000
	// usualYearsPerShard makes a fast shard's work many times its start-up.
	usualYearsPerShard = 5000
	// fullYearsPerShard have peaks that are spread evenly, so shards cost much the same.
	// But a job waits for its longest shard. So on a grid of over quickCells, a job of under manyYears has one year in each.
	fullYearsPerShard, quickCells, manyYears = 5, 100_000, 25_000
	// A study that asks for a precision starts with enough years to trust their standard error.
	firstFastYears, firstFullYears, firstDrawnYears = 10_000, 256, 512
	// coarsestPrecision refuses a share that was meant as a percentage.
	coarsestPrecision = 0.2
	// maxShardCents keeps a shard's sums within an i64, with room for uncertain values.
	maxShardCents = 1 << 59
	// usualMostWeight is the most that one of full mode's years weighs, unless its peaks are strongly correlated.
	usualMostWeight = 4
)

// MostSolvedYears is as many as full mode takes.
const MostSolvedYears = 1 << 30

// Study is a checked study.
type Study struct {
	Name, Seed, Currency string
	Mode                 string // sim.Fast or sim.Full
	Years, YearsPerShard uint64
	YearsOverride        int64   // from WithYears
	Precision            float64 // if not zero, Years is only the first round
	Pool                 PoolUse
	Economics            *Economics // nil if the study has none

	Frame               grid.Frame
	CRS                 string      // a name such as EPSG:2965, or empty
	System              *crs.System // nil if no file or key says
	BuildingsSystem     *crs.System // of their X and Y: System, or else that of their own file
	MapScale            float64     // map units in one unit on the ground
	Length, Height      Unit
	Flow                Unit     // of a flood's size, which on a coast is a sea level
	SizeAsWritten       *float64 // at which a flood follows the series as they are, if any is scaled
	Origins             []Origin // whose peaks a year draws
	Reaches             []string // the names of a site's
	Calm                Calm
	Buildings           []Building
	Categories          []string // of the buildings
	CurveNotes          []string // what was taken from another program's curves
	Ladder              sim.Ladder
	Subgrid             int        // the terrain's cells along one of the solver's
	ExtraSizes          int        // floods that fast mode adds where the ladder is too coarse
	Scenarios           []Scenario // the baseline first
	UncertaintyIncluded bool
	PeakUnit            Unit     // of the gauge's record, if there is one
	PeakNotes           []string // what became of the peaks that the USGS flagged
	OneMap              bool     // whether it prices one flood that has no return period. Each of its Years is then a draw of that.
	OffMaps             int      // buildings that lie beyond the flood maps, and count as dry
	Surveyed            []Point
	Observed            []Observation
	Unread              []Unread
	SurveyIsACheck      bool     // of the terrain, by itself
	HasNoBanks          bool     // as the study file states
	MayBeUnchecked      bool     // by the study file
	Unchecked           []string // what is so, such as UncheckedHeights
	Sources             []Source // the study file first
}

// Scenario is the kernel's inputs for one version of the study.
type Scenario struct {
	Name      string
	Changes   []string // from the baseline, in words
	Site      sim.Site
	Peaks     sim.Peaks
	Portfolio damage.Portfolio
	Levees    []Levee
	Maps      *Maps // nil if the solver makes the floods

	Against     int      // the index of the scenario that it is compared with, which comes before it
	Differences []string // from that one, such as SeaChange

	Cost *Cost // nil if it has none
	// IsMeasure says that it has a cost, or changes neither the climate nor the values. Without is the index of the
	// scenario in which it is not taken. That is the one that it is against, unless both have a cost and so are rivals.
	IsMeasure bool
	Without   int

	valueFactors []float64     // nil if all are 1
	levees       *walls.Layout // nil without any
	doorsteps    []doorstep    // beside those, for each building
}

// loader holds what the steps of loading share.
type loader struct {
	*Study
	file      *File
	folder    *folder
	elevation Unit
	inventory *columns
	curves    curvefile.Tables
	datum     crs.Heights // the first vertical datum that a file names
	grounds   grounds
	underSea  []bool    // for each cell, as the baseline's floods start
	series    *columns  // nil without hydraulics.series
	hours     []float64 // of its rows
	baseline  Scenario
	missing   []missingFact
	tileOf    []uint16         // for each cell, if the terrain is of tiles
	bases     map[string]basis // of the curves of contents
	built     *walls.Layout    // the levees of the scenario that is being read, if it has any
}

// Load reads the study file at path. If adjust is not nil, it may change the
// settings before they are checked.
func Load(path string, adjust func(*File)) (*Study, error) {
	name, locate := Files(path)
	return LoadFrom(name, locate, adjust)
}

// Files returns the name of the study file at path, as valid UTF-8 so that an export can list it, and where the study's files lie.
func Files(path string) (name string, locate func(name string) (path string)) {
	name = string([]rune(filepath.Base(path)))
	return name, func(file string) string {
		if file == name {
			return path
		}
		return syspath.Beside(path, filepath.FromSlash(strings.ReplaceAll(file, `\`, "/")))
	}
}

// LoadFrom is Load for a study whose files, itself among them, lie wherever locate says.
func LoadFrom(name string, locate func(name string) (path string), adjust func(*File)) (*Study, error) {
	return loadSteps(name, locate, adjust, func(l *loader) []func() error {
		if l.file.Maps != nil {
			return []func() error{l.oneMap, l.settings, l.refuseEvidenceOfMaps, l.mapFrame, l.buildings, l.datums, l.fitsLimits, l.scenarios, l.compareScenarios, l.economics}
		}
		return []func() error{l.settings, l.terrain, l.river, l.flows, l.draws, l.evidence, l.dams, l.buildings, l.datums, l.fitsLimits, l.scenarios, l.compareScenarios, l.economics, l.noteReaches}
	})
}

func loadSteps(name string, locate func(string) string, adjust func(*File), steps func(*loader) []func() error) (*Study, error) {
	files, path := &folder{locate: locate}, locate(name)
	text, err := files.text("study", name)
	if err != nil {
		return nil, err
	}
	file, err := parseFile(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if adjust != nil {
		adjust(file)
	}
	file.Name = cmp.Or(file.Name, withExtension(name, ""))
	l := &loader{Study: new(Study), file: file, folder: files, baseline: Scenario{Name: Baseline}}
	for _, step := range append(steps(l), l.refuseMissingFacts) {
		if err := step(); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	l.Sources = files.sources
	return l.Study, nil
}

func (l *loader) settings() error {
	f := l.file
	l.Name, l.Currency, l.Pool = f.Name, f.Currency, f.Pool
	l.YearsOverride = f.yearsOverride
	mode, err := f.mode()
	if err != nil {
		return err
	}
	l.Mode, l.UncertaintyIncluded = mode, f.Uncertainty
	switch seed := f.Seed.(type) {
	case string:
		l.Seed = seed
	case int64:
		l.Seed = strconv.FormatInt(seed, 10)
	default:
		return errors.New("seed must be given, as an integer or a text")
	}
	if l.Precision = f.Precision; l.Precision != 0 {
		if f.Years != 0 {
			return errors.New("give either years or precision, not both")
		}
		if f.Years = firstFastYears; f.secondDraw() != "" {
			f.Years = firstDrawnYears
		} else if l.Mode == sim.Full {
			f.Years = firstFullYears
		}
		if shard := f.YearsPerShard; shard > 0 && shard <= maxYearsPerShard && l.Mode == sim.Full {
			f.YearsPerShard = min(int64(1)<<(bits.Len64(uint64(shard))-1), firstFullYears/2) // which divides every round, and so changes none
		} else if shard > 0 && shard <= maxYearsPerShard {
			f.Years = (f.Years + shard - 1) / shard * shard
		}
	}
	if err := checkBounds(
		bound{"precision", f.Precision, 0, coarsestPrecision},
		bound{"years", float64(f.Years), 2, maxYears},
		bound{"years_per_shard", float64(f.YearsPerShard), 0, maxYearsPerShard},
	); err != nil {
		return err
	}
	l.Years, l.YearsPerShard = uint64(f.Years), cmp.Or(uint64(f.YearsPerShard), 1)
	if l.Years%l.YearsPerShard != 0 {
		return fmt.Errorf("years (%d) must be a multiple of years_per_shard (%d)", l.Years, l.YearsPerShard)
	}
	return nil
}

// usualShard returns the most years that a shard has by default. It cannot depend on the fleet, since it enters the hashes.
func (l *loader) usualShard() uint64 {
	switch {
	case l.Mode == sim.Fast:
		return usualYearsPerShard
	case l.Frame.Columns*l.Frame.Rows > quickCells && l.Years < manyYears:
		return 1
	}
	return fullYearsPerShard
}

// FitsWeightedShard reports whether one shard can add up so many of full mode's years, for buildings that are worth some cents.
func FitsWeightedShard(cents float64, years uint64) bool {
	return cents*usualMostWeight*float64(years) <= maxShardCents
}

// fitsLimits sizes the shards, and refuses, in the study's own terms, what a job could not hold.
func (l *loader) fitsLimits() error {
	var cents float64
	for _, b := range l.baseline.Portfolio.Buildings {
		cents += b.Structure + b.Contents
	}
	if cents *= l.file.mostValueFactor(); l.Mode == sim.Full {
		cents *= usualMostWeight
	}
	for size := l.usualShard(); l.file.YearsPerShard == 0 && size > l.YearsPerShard; size-- {
		if l.Years%size == 0 && cents*float64(size) <= maxShardCents {
			l.YearsPerShard = size
		}
	}
	if shards := l.Years / l.YearsPerShard; shards > contract.MaxShards {
		return fmt.Errorf("%d shards are more than a job's limit of %d; raise years_per_shard", shards, contract.MaxShards)
	}
	if cents*float64(l.YearsPerShard) > maxShardCents {
		return errors.New("the buildings are worth too much to sum exactly over a shard; lower years_per_shard, or give values in thousands")
	}
	if l.Mode == sim.Full {
		if l.Years > MostSolvedYears {
			return fmt.Errorf("years is %d, but a study that solves each takes at most %d", l.Years, MostSolvedYears)
		}
		if most := contract.MaxOutputValues / 4; len(l.Buildings) > most {
			return fmt.Errorf("full mode takes at most %d buildings; use fast mode", most)
		}
		return nil
	}
	if most := contract.MaxConcatBytes / 8 / (1 + len(l.Buildings)); l.Ladder.Rungs > most {
		return fmt.Errorf("flows.sizes is %d, but a study of this size can solve at most %d", l.Ladder.Rungs, most)
	}
	return nil
}

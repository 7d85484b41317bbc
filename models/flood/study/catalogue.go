package study

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/table"
	"github.com/tidepool-compute/tidepool/models/flood/units"
)

// CatalogueMode is the mode of a study whose floods come from a catalogue.
const CatalogueMode = "catalogue"

const (
	maxStorms = 50_000
	// maxOccurrences, and as many years, take about 100 MiB for each scenario.
	maxOccurrences = 4_000_000
	// maxRate, in times a year, is every tide.
	maxRate = 730
	// townMark in a file's name stands for the name of a region's town, and regionMark at its start for the region's folder.
	townMark, regionMark = "{town}", "{region}/"
)

// CatalogueFile is the table [catalogue] of a study file or a region's.
type CatalogueFile struct {
	File  string `toml:"file"`
	Years int64  `toml:"years"`
	// These are for grids, as in [maps].
	Holds  string `toml:"holds"`
	Unit   string `toml:"unit"`
	CRS    string `toml:"crs"`
	Mounds bool   `toml:"mounds"`

	town, seed string // a region's
}

// Catalogue is a scenario's storms.
type Catalogue struct {
	File string
	// Span is how many years it covers, from the FirstYear on. Both are zero if its storms have rates.
	Span, FirstYear int
	// Seed decides in which years those come.
	Seed   string
	Storms []Storm // in the order of [CompareStorms], so that the order of its rows changes nothing
}

// Storm has either a Series for the solver, or a Grid from another model.
type Storm struct {
	ID, Kind string
	Key      uint64  // which its random draws follow
	Rate     float64 // how many times a year it comes, on average
	Years    []int   // in which it does, counted from 0, if the catalogue has a Span
	Series   *sim.Storm
	Grid     *StormGrid

	seriesFile, gridFile string
	place                string // of its first row
}

// CompareStorms puts ids that are numbers in their order.
func CompareStorms(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) }

// Solved returns the storms that have series.
func (c *Catalogue) Solved() (storms []*Storm) {
	for i := range c.Storms {
		if c.Storms[i].seriesFile != "" {
			storms = append(storms, &c.Storms[i])
		}
	}
	return storms
}

// Rate returns how many storms a year has, on average.
func (c *Catalogue) Rate() (rate float64) {
	for i := range c.Storms {
		rate += c.Storms[i].Rate
	}
	return rate
}

func (c *Catalogue) errorIn(storm *Storm, err error) error {
	return fmt.Errorf("%s %s: storm %q: %w", c.File, storm.place, storm.ID, err)
}

// catalogueSteps reads the table first, since that says whether the study needs the solver.
func (l *loader) catalogueSteps() []func() error {
	c, err := l.readCatalogue(l.file.Catalogue.File)
	if err == nil {
		err = l.file.useCatalogue(c)
	}
	if err != nil {
		return []func() error{func() error { return err }}
	}
	l.baseline.Catalogue, l.storms, l.stormGrids = c, map[string]*sim.Storm{}, map[string]*StormGrid{}
	l.probedBeds = map[float64][]float64{}
	water := []func() error{l.terrain, l.leadingSeries, l.river, l.draws, l.evidence, l.dams}
	if l.file.Maps != nil {
		water = []func() error{l.refuseEvidenceOfMaps, l.mapFrame}
	}
	storms := func() error { l.Mode = CatalogueMode; return l.readStorms(c) }
	return slices.Concat([]func() error{l.settings}, water, []func() error{l.buildings, l.otherBuildings, storms, l.scenarios, l.compareScenarios, l.economics})
}

// useCatalogue refuses the keys that would do nothing beside one, and gives the others their defaults.
func (f *File) useCatalogue(c *Catalogue) error {
	holding := *f
	holding.Reaches = nil
	mayHaveGrids := len(c.Solved()) < len(c.Storms) || slices.ContainsFunc(f.Scenarios, func(s scenarioFile) bool { return s.Catalogue != "" })
	switch own := f.Catalogue; {
	case f.Maps != nil:
		return errors.New("give either [maps] or [catalogue]; a catalogue lists its grids in its table")
	case len(f.origins()) > 0:
		return fmt.Errorf("the catalogue says how often each flood comes, so delete the distribution of the %s's peaks", f.origins()[0])
	case holding.secondDraw() != "":
		return fmt.Errorf("each storm of a catalogue is solved once, so give one number for %s", holding.secondDraw())
	case f.Mode != "" || f.Precision != 0 || f.YearsPerShard != 0 || f.Flows.peaksFile != peaksFile{Sizes: usualSizes} || f.Sea != nil && f.Sea.peaksFile != peaksFile{}:
		return errors.New("mode, precision, years_per_shard, record_years and the sizes of floods do not apply to a catalogue; delete them")
	case !mayHaveGrids && (own.Holds != "" || own.Unit != "" || own.CRS != "" || own.Mounds):
		return fmt.Errorf("catalogue.holds, unit, crs and mounds are for grids, and %s lists none", c.File)
	case len(c.Solved()) == 0 && f.solverKey != "":
		return fmt.Errorf("%s is for the solver, and every storm in %s has a grid; delete it", f.solverKey, c.File)
	case len(c.Solved()) == 0:
		f.Maps = own.asMaps()
	}
	if f.Years = cmp.Or(f.Years, int64(c.Span)); c.Span > 0 && f.Years%int64(c.Span) != 0 {
		return fmt.Errorf("years is %d, but must be a multiple of the catalogue's %d, so that each of those counts equally", f.Years, c.Span)
	}
	return units.Within("years", float64(f.Years), 2, maxOccurrences)
}

// readCatalogue reads a table of storms, but not the files that it names.
func (l *loader) readCatalogue(name string) (*Catalogue, error) {
	idColumns := []string{"storm", "event_id", "id"}
	t, err := l.folder.Table("catalogue.file", name, idColumns...)
	if err != nil {
		return nil, err
	}
	rows, c := &table.Reader{Table: t, Err: t.RefuseNonRecords()}, &Catalogue{File: name}
	ids, kinds := rows.OptionalStrings(idColumns...), rows.OptionalStrings("kind")
	series, grids := rows.OptionalStrings("series"), rows.OptionalStrings("grid")
	rates, years := l.readTimes(rows, c)
	if rows.Err != nil {
		return nil, rows.Err
	}
	numbers := map[string]int{}
	for row, id := range ids {
		hash := sha256.Sum256([]byte(id))
		storm := Storm{
			ID: id, Kind: kinds[row], Key: binary.BigEndian.Uint64(hash[:]), Rate: rates[row],
			seriesFile: l.beside(name, series[row]), gridFile: l.beside(name, grids[row]), place: t.Place(row),
		}
		if err := c.add(storm, numbers); err != nil {
			return nil, t.Errorf(row, "%w", err)
		}
		if listed := &c.Storms[numbers[id]]; c.Span > 0 {
			listed.Years = append(listed.Years, int(years[row])-c.FirstYear)
			listed.Rate = float64(len(listed.Years)) / float64(c.Span)
		}
	}
	for i := range c.Storms {
		slices.Sort(c.Storms[i].Years)
	}
	slices.SortFunc(c.Storms, func(a, b Storm) int { return CompareStorms(a.ID, b.ID) })
	return c, nil
}

// add takes a row, and the number of each storm so far.
func (c *Catalogue) add(storm Storm, numbers map[string]int) error {
	number, repeated := numbers[storm.ID]
	switch {
	case storm.ID == "":
		return errors.New("the storm has no name")
	case (storm.seriesFile == "") == (storm.gridFile == ""):
		return fmt.Errorf("storm %q needs a file in either the column series or the column grid", storm.ID)
	case !repeated && len(c.Storms) == maxStorms:
		return fmt.Errorf("a catalogue has at most %d storms", maxStorms)
	case !repeated:
		numbers[storm.ID], c.Storms = len(c.Storms), append(c.Storms, storm)
		return nil
	}
	switch first := &c.Storms[number]; {
	case c.Span == 0:
		return fmt.Errorf("storm %q is already in %s; give it one row, with its whole rate", storm.ID, first.place)
	case first.seriesFile != storm.seriesFile || first.gridFile != storm.gridFile || first.Kind != storm.Kind:
		return fmt.Errorf("storm %q has another file or kind in %s; give each storm a name of its own", storm.ID, first.place)
	}
	return nil
}

// roundedAway is how a spreadsheet that shows too few decimals saves the rate of the rarest storms, which are the costliest.
var roundedAway = regexp.MustCompile(`^0?[.,]00+$`)

// readTimes reads each row's rate or its year, and gives a catalogue of years its span.
func (l *loader) readTimes(rows *table.Reader, c *Catalogue) (rates, years []float64) {
	const farthestYear = 1e9
	rates, span := make([]float64, rows.Len()), l.file.Catalogue.Years
	switch {
	case rows.Len() == 0:
		rows.Fail(fmt.Errorf("%s has no storms", c.File))
	case rows.Has("rate") == rows.Has("year"):
		rows.Fail(fmt.Errorf("%s needs either a column rate, with how many times a year each storm comes, or a column year; for floods of given return periods, use [maps]", c.File))
	case rows.Has("weight") || rows.Has("period_weight"):
		rows.Fail(fmt.Errorf("%s has a column of weights, but a catalogue's years count equally; give each storm a rate that includes its weight, and delete that column", c.File))
	case rows.Has("rate") && span != 0:
		rows.Fail(fmt.Errorf("catalogue.years is for a table with a column year, and %s has rates; the years to simulate go at the top of the file", c.File))
	case rows.Has("rate"):
		texts := rows.Strings("rate")
		if row := slices.IndexFunc(texts, roundedAway.MatchString); row >= 0 {
			rows.Fail(rows.Errorf(row, "rate %s may have been rounded when it was saved; save the table with all its digits, or write 0 for a storm that never comes", texts[row]))
		}
		return rows.Floats("rate", 0, maxRate), nil
	case span == 0:
		rows.Fail(fmt.Errorf("give catalogue.years: how many years %s covers, counting those with no storm", c.File))
	}
	rows.Fail(units.Within("catalogue.years", float64(span), 2, maxOccurrences))
	if years = rows.Floats("year", 0, farthestYear); rows.Err != nil {
		return nil, nil
	}
	if row := slices.IndexFunc(years, func(year float64) bool { return year != math.Floor(year) }); row >= 0 {
		rows.Fail(rows.Errorf(row, "year %v is not a whole number", years[row]))
	}
	first, last := slices.Min(years), slices.Max(years)
	if last-first >= float64(span) {
		rows.Fail(rows.Errorf(slices.Index(years, last), "the years from %.0f to %.0f are more than catalogue.years, which is %d", first, last, span))
	}
	if c.Span, c.FirstYear = int(span), int(first); last <= float64(span) {
		c.FirstYear = min(c.FirstYear, 1)
	}
	if b := l.baseline.Catalogue; b != nil && b.FirstYear <= int(first) && int(last) < b.FirstYear+b.Span {
		c.FirstYear = b.FirstYear // so that a scenario without the first storm has the same years
	}
	return rates, years
}

// beside returns the study's name for a file that a catalogue names from its own folder.
func (l *loader) beside(catalogue, name string) string {
	if town := l.file.Catalogue.town; town != "" {
		name = strings.ReplaceAll(name, townMark, town)
	}
	slashed := func(name string) string { return strings.ReplaceAll(name, `\`, "/") }
	if name = slashed(name); name == "" || path.IsAbs(name) || strings.Contains(name, ":/") {
		return name
	}
	if inRegion, found := strings.CutPrefix(catalogue, regionMark); found {
		return regionMark + l.beside(inRegion, name)
	}
	return path.Join(path.Dir(slashed(catalogue)), name)
}

// readStorms reads the files that a catalogue names. Scenarios share those that they have in common.
func (l *loader) readStorms(c *Catalogue) (err error) {
	c.Seed = cmp.Or(l.file.Catalogue.seed, l.Seed)
	if rate := c.Rate(); rate*float64(l.Years) > maxOccurrences {
		return fmt.Errorf("%s has %.4g storms a year, and a study meets at most %d; lower years to %.0f", c.File, rate, maxOccurrences, math.Floor(maxOccurrences/rate))
	} else if rate == 0 {
		return fmt.Errorf("every rate in %s is 0; they may have been saved with too few decimals", c.File)
	}
	if l.mostCents()*sim.OccurrencesPerShard > maxShardCents {
		return errors.New("the buildings are worth too much to sum exactly; give their values in thousands")
	}
	for i := range c.Storms {
		storm := &c.Storms[i]
		if storm.gridFile != "" {
			storm.Grid, err = l.stormGrid(storm.gridFile)
		} else {
			storm.Series, err = l.stormSeries(storm.seriesFile)
		}
		if err = cmp.Or(err, l.checkStormCover(storm)); err != nil {
			return c.errorIn(storm, err)
		}
	}
	return l.checkSomeWater(c)
}

// replaceCatalogue must follow all other changes to a scenario.
func (l *loader) replaceCatalogue(f scenarioFile, s *Scenario) (err error) {
	switch {
	case s.Catalogue == nil && f.Catalogue != "":
		return errors.New("it has a catalogue, but the study has no [catalogue]")
	case s.Catalogue == nil:
		return nil
	case s.Peaks.Factor.Min != s.Peaks.Factor.Max:
		return errors.New("each storm of a catalogue is solved once, so give one number for flow_factor")
	case f.Catalogue != "":
		if s.Catalogue, err = l.readCatalogue(f.Catalogue); err == nil {
			err = l.readStorms(s.Catalogue)
		}
		if err != nil {
			return err
		}
		s.Changes = append(s.Changes, fmt.Sprintf("storms from %s, which has %d and %.4g a year", f.Catalogue, len(s.Catalogue.Storms), s.Catalogue.Rate()))
	}
	changesWater := slices.ContainsFunc(f.differencesFrom(scenarioFile{}), func(kind string) bool {
		return slices.Contains([]string{WorksChange, SeaChange, FlowsChange, RainChange}, kind)
	})
	for i := range s.Catalogue.Storms {
		if storm := &s.Catalogue.Storms[i]; changesWater && storm.Grid != nil && f.Catalogue == "" {
			return fmt.Errorf("it changes the water, and storm %q has a grid, which the solver cannot change; give the scenario a catalogue of its own", storm.ID)
		}
	}
	s.flowFactor, s.rainFactor = s.Peaks.Factor.Mode, *cmp.Or(f.RainFactor, new(0.0))
	return nil
}

package study

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood/crs"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

// A smoothed terrain, or one in the wrong unit, is the true terrain of some other valley. Only a fact from outside the grid
// can show it: a height that was surveyed, or the level of a flood that was seen. See journal/terrain-and-evidence.md.

const (
	// maxSurveyGap, in metres, is how far a surveyed height may lie beyond those of its cell and the eight around it.
	// A large cell gets a hundredth of its side too.
	maxSurveyGap = 0.5
	// fewestOfAFeature is how many cells of the channel, and of crests, a survey needs. About every second one shows a smoothed Muncie.
	fewestOfAFeature = 5
	// fewestCrestsAlone is as many points, for a survey that leaves the channel to observed levels.
	fewestCrestsAlone = 2 * fewestOfAFeature
	// maxObservedFloods each cost a job.
	maxObservedFloods = 20
)

// observedFile is a table [[observed]] of a study file.
type observedFile struct {
	Name     string   `toml:"name"`
	Points   string   `toml:"points"`
	Column   string   `toml:"column"`
	Size     *float64 `toml:"size"`
	Sea      *float64 `toml:"sea"`
	Rain     *float64 `toml:"rain"`
	Breaches []string `toml:"breaches"`

	// A gauge's place and its pairs of a size and a level stand for Size and Points.
	Point  []float64   `toml:"point"`
	Rating [][]float64 `toml:"rating"`
}

// An Observation is one flood that was seen, or a gauge's rating, which has a flood of one point for each of its pairs.
type Observation struct {
	Name     string
	IsRating bool
	Floods   []ObservedFlood
}

// ObservedFlood is a flood of the baseline's site whose levels are known.
type ObservedFlood struct {
	Event  sim.Event
	Points []Point // each with its level
}

// evidence reads the surveyed heights and the observed floods.
func (l *loader) evidence() error {
	if l.file.Terrain.Survey != "" {
		if err := l.survey(); err != nil {
			return err
		}
	}
	floods := 0
	for i, f := range l.file.Observed {
		f.Name = cmp.Or(f.Name, fmt.Sprint(i+1))
		observation, err := l.observation(f)
		if err != nil {
			return fmt.Errorf("observed flood %q: %w", f.Name, err)
		}
		if floods += len(observation.Floods); floods > maxObservedFloods {
			return fmt.Errorf("the observed floods are more than the limit of %d, which counts each pair of a rating", maxObservedFloods)
		}
		l.Observed = append(l.Observed, observation)
	}
	lack := l.surveyLacks()
	l.MayBeUnchecked, l.SurveyIsACheck = l.file.Terrain.Unchecked, lack == ""
	if l.HasNoBanks = l.file.Terrain.NoBanks; l.HasNoBanks && len(l.file.Reaches)+l.surveyedCells("crest") > 0 {
		return errors.New("terrain.no_banks says that the site has no bank or levee, but the study has a [[reach]] or a surveyed crest; remove that line")
	}
	switch {
	case l.SurveyIsACheck:
	case len(l.Observed) == 0:
		l.needCheck(lack + ", or an [[observed]] flood or gauge's rating")
	case !l.HasNoBanks:
		l.needCrests()
	}
	return nil
}

// needCrests is for a terrain that only observed levels check. Those show a wrong unit, datum or channel, but a levee hardly moves
// its river. Nor can the terrain say whether banks decide the loss, since the smoothing that lowers them hides them too.
func (l *loader) needCrests() {
	switch crests := l.surveyedCells("crest"); {
	case crests >= fewestCrestsAlone:
	case l.file.Terrain.Unchecked:
		l.Unchecked = append(l.Unchecked, UncheckedBanks)
	default:
		l.need("under [terrain]: "+UncheckedLine, "Observed levels do not check banks and levees, and a terrain whose crests were smoothed away can fit them and give ten times the loss. "+
			`Under [terrain], add survey = "survey.csv", with the columns x, y, ground_%s and feature, which says crest in at least %d cells (the study has %d). `+
			"If no bank, levee or dune keeps water from any building, add no_banks = true instead. Or have the headline say that the crests are unchecked", l.elevation.Name, fewestCrestsAlone, crests)
	}
}

// surveyedCells counts those that have a point of a feature.
func (l *loader) surveyedCells(feature string) int {
	cells := map[int]bool{}
	for _, p := range l.Surveyed {
		if strings.EqualFold(p.feature, feature) {
			cells[p.Cell] = true
		}
	}
	return len(cells)
}

// needCheck is for a terrain whose heights nothing confirms. It takes what would.
func (l *loader) needCheck(remedy string) {
	if l.file.Terrain.Unchecked {
		l.Unchecked = append(l.Unchecked, UncheckedHeights)
		return
	}
	l.need("under [terrain]: "+UncheckedLine, "Nothing checks the terrain's heights, and one that was smoothed or is in the wrong unit can give ten times the loss. "+
		"Give %s. Or have the headline say that there is no check", remedy)
}

// surveyLacks says what would make the survey a check of the terrain, or nothing if it is one. It needs points where smoothing moves
// a terrain most, since on level land a smoothed one fits as well as the true one. And each tile may have a unit of its own.
func (l *loader) surveyLacks() string {
	name := l.file.Terrain.Survey
	if name == "" {
		return "a terrain.survey with points in the channel and on crests"
	}
	if channel, crest := l.surveyedCells("channel"), l.surveyedCells("crest"); min(channel, crest) < fewestOfAFeature {
		return fmt.Sprintf("%s a column feature that says channel for points in a channel's bed and crest for those on top of a bank, in at least %d cells each (it has %d and %d)",
			name, fewestOfAFeature, channel, crest)
	}
	if tile := l.unsurveyedTile(); tile != "" {
		return fmt.Sprintf("%s a point on every tile (it has none on %s)", name, tile)
	}
	return ""
}

// unsurveyedTile names one that gives the terrain some heights, and has no surveyed point.
func (l *loader) unsurveyedTile() string {
	if l.tileOf == nil {
		return ""
	}
	isSurveyed := make([]bool, len(l.file.Terrain.Tiles))
	for _, p := range l.Surveyed {
		isSurveyed[l.tileOf[p.Cell]] = true
	}
	for cell, tile := range l.tileOf {
		if !isSurveyed[tile] && l.baseline.Site.River.Terrain.Bed[cell] < hydro.Wall {
			return l.file.Terrain.Tiles[tile].File
		}
	}
	return ""
}

// readHeights reads places that have a height, in a named column or else in one that starts with stem.
func (l *loader) readHeights(key, name, column, stem string) ([]Point, error) {
	points, column, err := l.readPointsOf(key, name, column, stem)
	if err != nil {
		return nil, err
	}
	if points = slices.DeleteFunc(points, func(p Point) bool { return math.IsNaN(p.Observed) }); len(points) == 0 {
		return nil, fmt.Errorf("%s has no value in a column %[2]s_ft or %[2]s_m", name, stem)
	}
	stated := crs.HeightsIn(fmt.Sprintf("the column %q of %s", column, name), column)
	return points, l.checkDatum(name, stated)
}

// survey refuses a terrain that the surveyed heights contradict.
func (l *loader) survey() (err error) {
	name, terrain := l.file.Terrain.Survey, &l.baseline.Site.River.Terrain
	if l.Surveyed, err = l.readHeights("terrain.survey", name, "", "ground"); err != nil {
		return err
	}
	var above []float64
	for _, p := range l.Surveyed {
		above = append(above, l.elevation.toSI(p.Observed)-terrain.Bed[p.Cell])
	}
	if shift, found := commonShift(above, terrain.CellSize); found {
		return fmt.Errorf("%s: its heights typically lie %s %s the terrain; check the unit and the vertical datum of both, and that the terrain was not smoothed",
			name, l.height(math.Abs(shift)), sideOf(shift))
	}
	for _, p := range l.Surveyed {
		lowest, highest := l.heightsAround(terrain, p.Cell)
		if height := l.elevation.toSI(p.Observed); max(lowest-height, height-highest) > maxSurveyGap+terrain.CellSize/100 {
			return fmt.Errorf("%s: %q was surveyed at %s, but the terrain around it lies between %s and %s; it may have been smoothed, or have another unit there",
				name, p.Name, l.height(height), l.height(lowest), l.height(highest))
		}
	}
	return nil
}

// heightsAround returns the range of a cell and the eight around it.
func (l *loader) heightsAround(terrain *hydro.Terrain, middle int) (lowest, highest float64) {
	lowest, highest = math.Inf(1), math.Inf(-1)
	for cell := range around(l.Frame, middle) {
		if bed := terrain.Bed[cell]; bed < hydro.Wall {
			lowest, highest = min(lowest, bed), max(highest, bed)
		}
	}
	return lowest, highest
}

func (l *loader) observation(f observedFile) (Observation, error) {
	o := Observation{Name: f.Name, IsRating: f.Rating != nil || f.Point != nil}
	if o.IsRating {
		var err error
		o.Floods, err = l.rating(f)
		return o, err
	}
	event, err := l.observedEvent(f)
	if err != nil {
		return o, err
	}
	points, err := l.readHeights("points", f.Points, f.Column, "observed")
	o.Floods = []ObservedFlood{{event, points}}
	return o, err
}

func (l *loader) rating(f observedFile) (floods []ObservedFlood, err error) {
	isNoPair := func(pair []float64) bool { return len(pair) != 2 }
	if f.Size != nil || f.Points != "" || f.Column != "" || isNoPair(f.Point) || len(f.Rating) == 0 || slices.ContainsFunc(f.Rating, isNoPair) {
		return nil, fmt.Errorf("a gauge has point = [x, y] and rating = [[%s, level], …], in place of size, points and column", l.SizeName())
	}
	at, err := l.pointAt(point{f.Point[0], f.Point[1]})
	if err != nil {
		return nil, err
	}
	for _, pair := range f.Rating {
		f.Size, at.Name, at.Observed = &pair[0], fmt.Sprintf("%.6g %s", pair[0], l.Flow.Name), pair[1]
		event, err := l.observedEvent(f)
		if err = cmp.Or(err, checkBounds(bound{"a rating's level", pair[1], l.Height.about(waterLevel.least), l.Height.about(waterLevel.most)})); err != nil {
			return nil, err
		}
		floods = append(floods, ObservedFlood{event, []Point{at}})
	}
	return floods, nil
}

func (l *loader) observedEvent(f observedFile) (event sim.Event, err error) {
	draws := &l.baseline.Site.Draws
	event = sim.Event{Roughness: draws.Roughness.Mode, Length: draws.Length.Mode, Shift: draws.Shift.Mode, Infiltration: draws.Infiltration.Mode}
	if f.Size == nil {
		return event, fmt.Errorf("give its size, which is its peak %s in %s", l.SizeName(), l.Flow.Name)
	}
	if event.Size, err = l.SizeOf(*f.Size); err != nil {
		return event, err
	}
	for _, companion := range []struct {
		origin Origin
		peak   *float64
	}{{Sea, f.Sea}, {Rain, f.Rain}} {
		if companion.peak != nil {
			err = cmp.Or(err, l.SetCompanion(&event, &l.baseline, companion.origin, *companion.peak))
		} else if slices.Index(l.Origins, companion.origin) > 0 {
			err = cmp.Or(err, fmt.Errorf("each year draws the %[1]s too, so give the peak that it had as the key %[1]s", companion.origin))
		}
	}
	return event, cmp.Or(err, l.Breach(&event, &l.baseline, f.Breaches))
}

func (l *loader) refuseEvidenceOfMaps() error {
	if l.file.Terrain.Survey != "" {
		return errors.New("terrain.survey is for the solver, which [maps] replaces; give the buildings their own grounds")
	}
	return nil
}

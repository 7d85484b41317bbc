package study

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

const (
	// maxReaches bounds a maps job, which solves a flood for each.
	maxReaches = 64
)

// reaches reads the levees that can fail.
func (l *loader) reaches(site *sim.Site) error {
	if len(l.file.Reaches) > maxReaches {
		return fmt.Errorf("%d reaches are more than the limit of %d", len(l.file.Reaches), maxReaches)
	}
	l.Reaches = nil
	for _, f := range l.file.Reaches {
		if f.Name == "" || slices.Contains(l.Reaches, f.Name) {
			return fmt.Errorf("reach %d needs a name of its own", len(l.Reaches)+1)
		}
		l.Reaches = append(l.Reaches, f.Name)
	}
	return l.works().BuildReaches(site, l.file.Reaches, nil)
}

// rebuildReaches gives a scenario its own fragility curves, and its breaches the crests of its terrain.
func (l *loader) rebuildReaches(f scenarioFile, s *Scenario) error {
	for name := range f.Fragility {
		if !slices.Contains(l.Reaches, name) {
			return errors.New("fragility may only name a [[reach]] of the study")
		}
	}
	if err := l.works().BuildReaches(&s.Site, l.file.Reaches, f.Fragility); err != nil {
		return err
	}
	for i, name := range l.Reaches {
		if _, replaced := f.Fragility[name]; replaced {
			s.Changes = append(s.Changes, "another fragility for "+name)
		} else if s.Site.River.Breaches[i].Crest != l.baseline.Site.River.Breaches[i].Crest {
			return fmt.Errorf("it changes the crest of reach %q, which would still fail as before; give its curve, as fragility = { %[1]q = [[level, chance], …] }", name)
		} else if l.works().CrossesNewWall(s.Site.River.Breaches[i], s.Site.River.Terrain.Bed) {
			return fmt.Errorf("it builds a wall between the ends of reach %q, whose breach would pass through that too; "+
				"move the wall or the reach's end, or if the wall is part of that levee, give its curve, as fragility = { %[1]q = [[level, chance], …] }", name)
		}
	}
	return nil
}

// Breach makes the named reaches as weak in one flood as they can be.
func (s *Study) Breach(e *sim.Event, scenario *Scenario, names []string) error {
	e.Strengths = slices.Repeat([]float64{hydro.Wall}, len(s.Reaches))
	for _, name := range names {
		reach := slices.Index(s.Reaches, name)
		if reach < 0 {
			return fmt.Errorf("the study has no reach %q", name)
		}
		e.Strengths[reach] = scenario.Site.Draws.Reaches[reach].Strength(0)
	}
	return nil
}

package study

import (
	"fmt"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

func (l *loader) culverts(site *sim.Site) error { return l.works().LayCulverts(site, l.file.Culverts) }

// addCulverts lays the study's culverts in a scenario's terrain, and then its own.
func (l *loader) addCulverts(f scenarioFile, s *Scenario) error {
	if len(f.Culverts) > 0 {
		s.Changes = append(s.Changes, fmt.Sprintf("culverts added: %d", len(f.Culverts)))
	}
	return l.works().LayCulverts(&s.Site, slices.Concat(l.file.Culverts, f.Culverts))
}

func (l *loader) pumps(site *sim.Site) error { return l.works().LayPumps(site, l.file.Pumps) }

// addPumps lays the study's pumps in a scenario's terrain, and then its own.
func (l *loader) addPumps(f scenarioFile, s *Scenario) error {
	if len(f.Pumps) > 0 {
		s.Changes = append(s.Changes, fmt.Sprintf("pumps added: %d", len(f.Pumps)))
	}
	return l.works().LayPumps(&s.Site, slices.Concat(l.file.Pumps, f.Pumps))
}

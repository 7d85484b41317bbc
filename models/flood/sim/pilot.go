package sim

import "github.com/tidepool-compute/tidepool/models/flood/hydro"

// Pilots is the floods of a pilot job, one for each shard.
type Pilots []Pilot

// Pilot is a flood that tries the solver's cells. It has the site's settings but for its Tuning.
type Pilot struct {
	Reference
	hydro.Tuning
}

// SolvePilot floods the site.
func SolvePilot(site Site, peaks *Peaks, p Pilot) Flood {
	site.River.Settings.Tuning = p.Tuning
	return NewHazard(&site, peaks).SolveReference(p.Reference)
}

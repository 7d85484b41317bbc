package study

import "github.com/tidepool-compute/tidepool/models/flood/hydro"

// Tide returns the sea's level on a calm day. A series that has no surge to scale may hold a storm, so only its start counts.
func Tide(sea *hydro.Sea) hydro.Series {
	if len(sea.Surge) == 0 {
		return sea.Level[:min(len(sea.Level), 1)]
	}
	return sea.Level
}

// InTheSea counts the buildings whose ground an ordinary high tide can reach in a scenario.
func (s *Scenario) InTheSea() (buildings int) {
	river := &s.Site.River
	if len(river.Sea.Cells) == 0 {
		return 0
	}
	level := highestOf(Tide(&river.Sea)) + river.Sea.Rise
	wet := river.Terrain.Below(level, river.Sea.Cells)
	for _, plot := range s.Site.Plots {
		if wet[plot.Cell] && plot.Ground < level {
			buildings++
		}
	}
	return buildings
}

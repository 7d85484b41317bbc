// Package works lays what a study file draws on the map onto the terrain's
// cells: levees, their breaches, culverts, pumps, and the stretches of the edge
// by which water enters and leaves.
//
// The file gives coordinates, and the solver knows only cells, which may be
// wider than the work itself. So each end must keep to its own side of a bank,
// and a wide opening becomes several links between cells. What the cells cannot
// show is refused, since a levee with a gap would still give a plausible loss.
//
// Describe the land as a [Ground]. Lay a scenario's levees first, and put them
// in [Ground.Levees], since all else is placed beside them. Lay pumps after
// culverts.
package works

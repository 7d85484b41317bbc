package study

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Some facts decide a loss, and no file shows them: the roughness, what a curve is a percentage of, where damage begins. A default
// for one is a guess that the pool would seal. So the study file must state each, and one refusal lists all that it lacks.
// See journal/flood-stated-facts.md.

// A missingFact is why the study needs a line, and that line.
type missingFact struct{ why, line string }

// need notes a line that the study lacks. The loading goes on with some stand-in, to find the others.
func (l *loader) need(line, format string, args ...any) {
	if !slices.ContainsFunc(l.missing, func(m missingFact) bool { return m.line == line }) {
		l.missing = append(l.missing, missingFact{fmt.Sprintf(format, args...), line})
	}
}

func (l *loader) refuseMissingFacts() error {
	if len(l.missing) == 0 {
		return nil
	}
	var text strings.Builder
	text.WriteString("it does not state all that its losses depend on.")
	for i, m := range l.missing {
		fmt.Fprintf(&text, "\n%d. %s:\n     %s", i+1, m.why, m.line)
	}
	return errors.New(text.String())
}

// The things about a study's ground that may go unchecked.
const (
	UncheckedHeights = "heights"
	UncheckedBanks   = "banks"
	UncheckedDatum   = "datum"
)

// UncheckedLine lets a study run without those checks.
const UncheckedLine = "unchecked = true"

// usualRoughness stands in for a missing one, and fills the cells of a grid of roughness that no water can enter.
const usualRoughness = 0.035

func (l *loader) needRoughness() {
	l.need(fmt.Sprint("under [hydraulics]: manning_n = ", usualRoughness), "The roughness has no default, since a change of 0.005 can move a loss by two fifths. "+
		"Fit it to observed levels with flood solve, and give your own value in place of this one")
}

// needLength is for a steady flood with a culvert. The narrower that is, the longer a polder takes to fill, so no limit on the hours suits all.
func (l *loader) needLength(culverts int) {
	if culverts > 0 && !l.file.varies() && l.file.Hydraulics.DurationHours == nil {
		l.need("under [hydraulics]: duration_hours = 24", "What a culvert lets through depends on how long the flood lasts. "+
			"Give the inflow a hydrograph, or else say for how many hours it holds its peak, for example")
	}
}

// needBeginning takes the first of some maps, and the table of the study file that names them.
func (l *loader) needBeginning(table string, first MappedFlood) {
	if first.Wet() > 0 && first.Period > 1 {
		l.need(fmt.Sprintf("under %s: damage_begins = %v", table, min(2, first.Period)),
			"The %v-year map already floods %d of the buildings, and commoner floods often make most of a loss. "+
				"Add a map that floods none, or give the return period at which damage begins, from 1 to %[1]v years, for example", first.Period, first.Wet())
	}
}

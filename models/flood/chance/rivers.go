package chance

// shapeSteps is how many shapes to each side of a fit's own are tried for its rivers.
const shapeSteps = 6

// Rivers returns so many distributions that might be the true one, if f is the fit to a record of so many years.
// For each made-up run of luck it has the one that, with that luck, gives just this fit (Fisher's fiducial argument).
//
// Refits will not do for this. A record that has missed the large floods has too low a skew, and so have all of its refits.
// See journal/flood-measures.md.
func (f Frequency) Rivers(source Source, records, years int) []Frequency {
	step := [...]float64{LogPearson3: 0.4, GEV: 0.12}[f.Family]
	var tried [2*shapeSteps + 1]Frequency
	var fits [len(tried)][]Frequency // each has the same luck, so a record's fitted shape rises with the tried one
	for i := range tried {
		tried[i] = f
		tried[i].Shape += step * float64(i-shapeSteps)
		fits[i] = tried[i].Refits(source, records, years)
	}
	rivers := make([]Frequency, records)
	for record := range rivers {
		next := 1
		for next < len(tried)-1 && fits[next][record].Shape < f.Shape {
			next++
		}
		low, high, along := fits[next-1][record], fits[next][record], 0.0
		if high.Shape > low.Shape {
			along = min(max((f.Shape-low.Shape)/(high.Shape-low.Shape), 0), 1)
		}
		// A fit moves and stretches with its river, so this undoes what the luck did to f's location and scale.
		stretch := f.Scale / (low.Scale + along*(high.Scale-low.Scale))
		moved := low.Location + along*(high.Location-low.Location) - f.Location
		rivers[record] = Frequency{f.Family, f.Location - stretch*moved, stretch * f.Scale, tried[next-1].Shape + along*step}
	}
	return rivers
}

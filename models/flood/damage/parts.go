package damage

import (
	"encoding/binary"
	"math"
	"slices"
)

// Terms is a building's insurance, for each flood and for its structure and contents together. Each is in cents,
// or if it is negative a share of the building's value. A Limit of zero is none.
type Terms struct{ Deductible, Limit float64 }

// insured returns what the insurer pays of a loss: all above the deductible, up to the limit.
func (b *Building) insured(loss float64) float64 {
	amount := func(term float64) float64 { return max(term, math.Round(-term*(b.Structure+b.Contents))) }
	if loss = max(loss-amount(b.Deductible), 0); b.Limit != 0 {
		return min(loss, amount(b.Limit))
	}
	return loss
}

// Covered is cents of structures and of contents.
type Covered struct{ Structure, Contents float64 }

func (c *Covered) add(more Covered, share float64) {
	c.Structure, c.Contents = c.Structure+float64(share*more.Structure), c.Contents+float64(share*more.Contents)
}

// Part is what one flood does to a group of buildings.
type Part struct {
	Loss, Insured Covered
	// Damaged is the value of those that lose anything, and Wet of those that have any water.
	Damaged, Wet Covered
}

func (p *Part) numbers() [8]*float64 {
	return [...]*float64{&p.Loss.Structure, &p.Loss.Contents, &p.Insured.Structure, &p.Insured.Contents, &p.Damaged.Structure, &p.Damaged.Contents, &p.Wet.Structure, &p.Wet.Contents}
}

// Add adds a share of another.
func (p *Part) Add(more *Part, share float64) {
	p.Loss.add(more.Loss, share)
	p.Insured.add(more.Insured, share)
	p.Damaged.add(more.Damaged, share)
	p.Wet.add(more.Wet, share)
}

// Parts divides all that a [Pricer] prices by the buildings' groups.
type Parts struct {
	// File has a row for each flood that has been taken: see [ReadParts].
	File []byte
	// ByBuilding has two sums for each, of its contents' loss and of its insured loss. Each flood counts by the Weight that it was priced with.
	ByBuilding []float64
	Weight     float64
	// Shares, unless it is nil, has the share by which each year counts the next prices.
	Shares []float32

	byGroup [][]Part // and then by the year's place
	touched []int
}

// PartBytes is the memory that a group takes for each year that is priced at once.
const PartBytes = 64

// NewParts returns nil for a portfolio without groups.
func NewParts(portfolio *Portfolio) *Parts {
	if portfolio.Groups == 0 {
		return nil
	}
	return &Parts{ByBuilding: make([]float64, 2*len(portfolio.Buildings)), Weight: 1, byGroup: make([][]Part, portfolio.Groups)}
}

// add takes a building's water, its cents and its contents' cents, in the years from some place on.
func (p *Parts) add(index int, b *Building, first int, water, cents, contents []float32) {
	years := p.byGroup[b.Group]
	if len(years) == 0 {
		p.touched = append(p.touched, b.Group)
	}
	years = append(years, make([]Part, max(first+len(water)-len(years), 0))...)
	p.byGroup[b.Group] = years
	for i, depth := range water {
		if !(depth > WetDepth) {
			continue
		}
		part, share := Part{Wet: Covered{b.Structure, b.Contents}}, 1.0
		if loss := math.RoundToEven(float64(cents[i])); loss > 0 {
			within, paid := min(math.RoundToEven(float64(contents[i])), loss), b.insured(loss)
			paidWithin := math.RoundToEven(paid * within / loss)
			part.Loss, part.Insured, part.Damaged = Covered{loss - within, within}, Covered{paid - paidWithin, paidWithin}, part.Wet
		}
		if p.Shares != nil {
			share = float64(p.Shares[first+i])
		}
		years[first+i].Add(&part, share)
		p.ByBuilding[2*index] += p.Weight * share * part.Loss.Contents
		p.ByBuilding[2*index+1] += p.Weight * share * (part.Insured.Structure + part.Insured.Contents)
	}
}

// Take adds to the File a row for each of some places among the years, and begins anew. A place of -1 lost nothing.
func (p *Parts) Take(places ...int) {
	slices.Sort(p.touched)
	for _, place := range places {
		for _, group := range p.touched {
			if years := p.byGroup[group]; place >= 0 && place < len(years) && years[place].Wet != (Covered{}) {
				p.File = binary.AppendUvarint(p.File, uint64(group+1))
				for _, number := range years[place].numbers() {
					p.File = binary.AppendUvarint(p.File, uint64(max(*number, 0)+0.5))
				}
			}
		}
		p.File = append(p.File, 0)
	}
	for _, group := range p.touched {
		p.byGroup[group] = p.byGroup[group][:0]
	}
	p.touched = p.touched[:0]
}

// ReadParts visits the parts in the first row of a file, and returns that row's length, or 0 if it is not whole.
// A row has, for each group that is wet, its number plus 1 and then its Part, and last a 0. All are unsigned varints.
func ReadParts(file []byte, visit func(group int, part *Part)) (length int) {
	next := func() uint64 {
		value, size := binary.Uvarint(file[min(length, len(file)):])
		if length += size; size <= 0 {
			length = len(file) + 1
		}
		return value
	}
	var part Part
	for group := next(); group > 0; group = next() {
		for _, number := range part.numbers() {
			*number = float64(next())
		}
		visit(int(min(group, math.MaxInt32)-1), &part)
	}
	if length > len(file) {
		return 0
	}
	return length
}

package hydro

import "math"

// Culvert is pipes or boxes with square edges in a headwall. Its flow is the smaller of those under
// inlet and outlet control, as in the FHWA's Hydraulic Design of Highway Culverts (HDS 5).
type Culvert struct {
	// Links lie side by side across its width, with the middle one first.
	Links                []Link
	FromInvert, ToInvert float64 // the levels of its floor
	Width, Height        float64 // of a barrel; a pipe has no Width
	Barrels              float64
	Length, Manning      float64
	Flap                 bool // lets no water back
}

// entranceLoss is in velocity heads. One more is lost at the exit.
const entranceLoss = 0.5

// inletRating is a row of HDS 5's Table A.1. It relates the headwater, in heights of the barrel, to the intensity
// x = 1.811·Q ÷ (A·√D). An open inlet has k·xᵐ, and one under water c·x² + y. A pipe's k and m are a fit to its longer form.
type inletRating struct{ k, m, c, y float64 }

var (
	pipeInlet = inletRating{0.52, 0.6, 0.0398, 0.67}
	boxInlet  = inletRating{0.5, 0.667, 0.04, 0.8}
)

// drowningIntensity is where an inlet starts to go under.
const drowningIntensity = 3.5

// drive shares the culvert among its links by their depths, since it may be wider than its stream.
func (c *Culvert) drive(s *solver, links []link) {
	depthIn := func(l *link) float64 {
		depth := higher(s.level(l.from), s.level(l.to)) - higher(l.from.bed, l.to.bed)
		return float64(depth * lower(l.from.awash(links[0].from), l.to.awash(links[0].to)))
	}
	all := 0.0
	for i := range links {
		all += depthIn(&links[i])
	}
	for i := range links {
		if all == 0 {
			links[i].flow = 0
			continue
		}
		share := depthIn(&links[i]) / all
		s.drive(&links[i], c.Length, func(high, low float64, forward bool) (flow, area float64) {
			flow, area = c.rate(high, low, forward)
			return share * flow, share * area
		})
	}
}

// awash goes from 0 to 1 as the water at a culvert's mouth comes to cover an end on the bank beside it.
// Until then nothing is poured there, where it could run down the bank's far side.
func (e end) awash(mouth end) float64 {
	const covered = 0.25 // of the bank's height
	bank := e.bed - mouth.bed
	if bank <= 0 {
		return 1
	}
	return lower(higher(mouth.calm/bank-1, 0)/covered, 1)
}

func (c *Culvert) rate(high, low float64, forward bool) (flow, area float64) {
	inlet, outlet := c.FromInvert, c.ToInvert
	if !forward {
		inlet, outlet = outlet, inlet
	}
	head := high - higher(inlet, outlet)
	if head <= 0 || c.Flap && !forward {
		return 0, 0
	}
	r, headwater := boxInlet, (high-inlet)/c.Height
	if c.Width == 0 {
		r = pipeInlet
	}
	intensity := lower(math.Pow(headwater/r.k, 1/r.m), higher(math.Sqrt(higher(headwater-r.y, 0)/r.c), drowningIntensity))
	area, radius := c.section(c.Height)
	byInlet := intensity * area * math.Sqrt(c.Height) / 1.811

	// The water leaves at the tailwater's level, or midway between its critical depth and the barrel's.
	depth := lower(head, c.Height)
	if depth < c.Height {
		area, radius = c.section(depth)
	}
	critical := c.Height * 0.37 * math.Sqrt(intensity)
	if c.Width > 0 {
		critical = math.Cbrt(byInlet * byInlet / (c.Width * c.Width * gravity))
	}
	exit := higher(low, outlet+(lower(critical, lower(head*2/3, depth))+depth)/2)
	losses := 1 + entranceLoss + 2*gravity*c.Manning*c.Manning*c.Length/(radius*math.Cbrt(radius))
	byOutlet := area * math.Sqrt(2*gravity*(high-exit)/losses)
	return c.Barrels * lower(byInlet, byOutlet), c.Barrels * area
}

// section returns a barrel's wet area and hydraulic radius.
func (c *Culvert) section(depth float64) (area, radius float64) {
	if c.Width == 0 {
		angle := 2 * math.Acos(1-2*depth/c.Height)
		area = c.Height * c.Height / 8 * (angle - math.Sin(angle))
		return area, area / (angle * c.Height / 2)
	}
	area, perimeter := c.Width*depth, c.Width+2*depth
	if depth == c.Height {
		perimeter += c.Width
	}
	return area, area / perimeter
}

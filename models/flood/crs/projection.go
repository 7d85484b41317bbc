package crs

import (
	"math"

	"github.com/tidepool-compute/tidepool/models/flood/portable"
)

// The formulas are those of IOGP's Guidance Note 7-2. Angles are in radians and lengths in
// metres. Each product that meets a sum is converted, so that no processor fuses the two.

const degree = math.Pi / 180

func radians(degrees float64) float64 { return float64(degrees * degree) }

func hypot(x, y float64) float64 { return math.Sqrt(float64(x*x) + float64(y*y)) }

type ellipsoid struct{ radius, flattening float64 }

func (e ellipsoid) eccentricity() float64 { return math.Sqrt(e.flattening * (2 - e.flattening)) }

// parallel returns the radius of a circle of latitude.
func (e ellipsoid) parallel(latitude float64) float64 {
	sin, cos := portable.Sincos(latitude)
	t := e.eccentricity() * sin
	return e.radius * cos / math.Sqrt(1-float64(t*t))
}

func (e ellipsoid) metresPerRadian(latitude float64) (ofLongitude, ofLatitude float64) {
	sin, _ := portable.Sincos(latitude)
	ecc := e.eccentricity()
	w := 1 - float64(ecc*sin*ecc*sin)
	return e.parallel(latitude), e.radius * (1 - float64(ecc*ecc)) / (w * math.Sqrt(w))
}

// isometric returns the isometric latitude: Mercator's northing, in radii.
func (e ellipsoid) isometric(latitude float64) float64 {
	sin, _ := portable.Sincos(latitude)
	ecc := e.eccentricity()
	return portable.Atanh(sin) - float64(ecc*portable.Atanh(ecc*sin))
}

// area returns the area from the equator to a latitude, over π times the radius squared.
func (e ellipsoid) area(latitude float64) float64 {
	sin, _ := portable.Sincos(latitude)
	ecc := e.eccentricity()
	if ecc == 0 {
		return sin + sin
	}
	t := float64(ecc * sin)
	return float64((1 - float64(ecc*ecc)) * (sin/(1-float64(t*t)) + portable.Atanh(t)/ecc))
}

// A projection's values are comparable, and equal ones project alike.
type projection interface {
	forward(longitude, latitude float64) (x, y float64)
	middle() (longitude, latitude float64)
}

// parameters are those that any of our projections may have.
type parameters struct {
	ellipsoid
	longitude, latitude  float64 // of the origin
	parallel1, parallel2 float64
	scale                float64
	easting, northing    float64 // of the origin
}

func (p parameters) middle() (longitude, latitude float64) { return p.longitude, p.parallel1 }

// fromMeridian returns a longitude's difference from the origin's, the short way round.
func (p parameters) fromMeridian(longitude float64) float64 {
	return math.Remainder(longitude-p.longitude, 2*math.Pi)
}

type mercator struct{ parameters }

func (m mercator) forward(longitude, latitude float64) (x, y float64) {
	size := m.scale * m.parallel(m.parallel1)
	return m.easting + float64(size*m.fromMeridian(longitude)), m.northing + float64(size*m.isometric(latitude))
}

// transverseMercator uses Krüger's series, which is good to a millimetre within 40° of the meridian.
type transverseMercator struct {
	parameters
	size, equator float64
	terms         [4]float64
}

func newTransverseMercator(p parameters) projection {
	n := p.flattening / (2 - p.flattening)
	series := func(coefficients ...float64) (sum float64) { // of n⁴ first
		for _, c := range coefficients {
			sum = float64((sum + c) * n)
		}
		return sum
	}
	t := transverseMercator{parameters: p, size: p.scale * p.radius / (1 + n) * (1 + series(1./64, 0, 1./4, 0)), terms: [4]float64{
		series(41./180, 5./16, -2./3, 1./2), series(557./1440, -3./5, 13./48, 0), series(-103./140, 61./240, 0, 0), series(49561./161280, 0, 0, 0),
	}}
	_, y := t.forward(p.longitude, p.latitude)
	t.equator = p.northing - y
	return t
}

func hyperbolic(x float64) (sinh, cosh float64) {
	grown := portable.Exp(x)
	return float64((grown - 1/grown) / 2), float64((grown + 1/grown) / 2)
}

func (t transverseMercator) forward(longitude, latitude float64) (x, y float64) {
	sin, cos := portable.Sincos(t.fromMeridian(longitude))
	if cos <= 0 {
		return math.NaN(), math.NaN()
	}
	sinh, cosh := hyperbolic(t.isometric(latitude))
	north, east := portable.Atan(sinh/cos), portable.Atanh(sin/cosh)
	x, y = east, north
	for i, term := range t.terms {
		sin, cos := portable.Sincos(float64(2*i+2) * north)
		sinh, cosh := hyperbolic(float64(2*i+2) * east)
		x, y = x+float64(term*cos*sinh), y+float64(term*sin*cosh)
	}
	return t.easting + float64(t.size*x), t.equator + float64(t.size*y)
}

// conic is Lambert's conformal projection, or Albers's equal-area one.
type conic struct {
	parameters
	equalArea      bool
	cone, constant float64
}

func newLambert(p parameters) projection {
	c := conic{parameters: p}
	if c.cone, _ = portable.Sincos(p.parallel1); p.parallel1 != p.parallel2 {
		c.cone = portable.Log(p.parallel(p.parallel1)/p.parallel(p.parallel2)) / (p.isometric(p.parallel2) - p.isometric(p.parallel1))
	}
	c.constant = p.scale * p.parallel(p.parallel1) / c.cone * portable.Exp(c.cone*p.isometric(p.parallel1))
	return c
}

func newAlbers(p parameters) projection {
	c := conic{parameters: p, equalArea: true}
	m1, m2 := p.parallel(p.parallel1)/p.radius, p.parallel(p.parallel2)/p.radius
	if c.cone, _ = portable.Sincos(p.parallel1); p.parallel1 != p.parallel2 {
		c.cone = (m1 - m2) * (m1 + m2) / (p.area(p.parallel2) - p.area(p.parallel1))
	}
	c.constant = float64(m1*m1) + float64(c.cone*p.area(p.parallel1))
	return c
}

// fromApex returns the radius of a latitude's arc on the map.
func (c conic) fromApex(latitude float64) float64 {
	if c.equalArea {
		return c.radius * math.Sqrt(c.constant-float64(c.cone*c.area(latitude))) / c.cone
	}
	return float64(c.constant * portable.Exp(-c.cone*c.isometric(latitude)))
}

func (c conic) forward(longitude, latitude float64) (x, y float64) {
	r := c.fromApex(latitude)
	sin, cos := portable.Sincos(c.cone * c.fromMeridian(longitude))
	return c.easting + float64(r*sin), c.northing + c.fromApex(c.latitude) - float64(r*cos)
}

// slopes are a projection's derivatives at a point.
type slopes struct{ xByLongitude, yByLongitude, xByLatitude, yByLatitude float64 }

func slopesAt(p projection, longitude, latitude float64) slopes {
	const step = 1e-7
	x, y := p.forward(longitude, latitude)
	xEast, yEast := p.forward(longitude+step, latitude)
	xNorth, yNorth := p.forward(longitude, latitude+step)
	return slopes{(xEast - x) / step, (yEast - y) / step, (xNorth - x) / step, (yNorth - y) / step}
}

// invert finds a point's longitude and latitude by Newton's method, so that no
// projection needs a second formula. It gives NaN if there is no such point.
func invert(p projection, x, y float64) (longitude, latitude float64) {
	const mostSteps, longestStep, closeMetres = 60, 0.3, 1e-6
	longitude, latitude = p.middle()
	for range mostSteps {
		atX, atY := p.forward(longitude, latitude)
		dx, dy := x-atX, y-atY
		if hypot(dx, dy) < closeMetres && math.Abs(latitude) <= math.Pi/2 {
			return math.Remainder(longitude, 2*math.Pi), latitude
		}
		d := slopesAt(p, longitude, latitude)
		determinant := float64(d.xByLongitude*d.yByLatitude) - float64(d.xByLatitude*d.yByLongitude)
		east := (float64(dx*d.yByLatitude) - float64(dy*d.xByLatitude)) / determinant
		north := (float64(dy*d.xByLongitude) - float64(dx*d.yByLongitude)) / determinant
		longitude += max(-longestStep, min(east, longestStep))
		latitude += max(-longestStep, min(north, longestStep))
	}
	return math.NaN(), math.NaN()
}

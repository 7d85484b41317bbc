package grid

import (
	"math"
	"regexp"
)

// C libraries print NaN and infinity in these ways. Those with a # are of Microsoft's before 2015, which pads them with zeros.
var (
	spelledNaN      = regexp.MustCompile(`(?i)^[-+]?(?:nan(?:\(\w*\))?|1[.,]#(?:[qs]nan|ind)0*(?:e\+0+)?)$`)
	spelledInfinity = regexp.MustCompile(`(?i)^[-+]?(?:inf(?:inity)?|1[.,]#inf0*(?:e\+0+)?)$`)
)

// parseMarker is parseValue for a marker of missing data, which may be an infinity.
func parseMarker(text string) (float64, error) {
	value, err := parseValue(text)
	if err != nil && spelledInfinity.MatchString(text) {
		return math.Inf(-1), nil // isMissing takes either sign
	}
	return value, err
}

// isMissing allows for the marker's rounding: it is written in decimals, and the cells may have 32 bits.
func isMissing(value, marker float64) bool {
	const huge = 1e38
	return float32(value) == float32(marker) || math.Abs(value) > huge && math.Abs(marker) > huge
}

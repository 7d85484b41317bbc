// Package units converts the lengths, flows and rain in an analyst's files to
// metres and seconds, and knows the range that each can have on Earth.
//
// A unit is always stated, by a key or by the end of a column's name, and never
// guessed. A value outside its range is nearly always another unit, or a marker
// for missing data, so readers refuse it with [Within].
//
// Convert only with this package. It rounds every product by itself, so that
// one study has the same contracts on every processor.
package units

// Package maxima reads a gauge's record of annual maxima: a river's highest flow
// of each year, or the sea's highest level.
//
// A fit counts every row as one year, and a single odd row can decide its tail.
// So the readers refuse whatever is not one sound value a year from one gauge,
// such as daily values, overlapping downloads, totals and markers for gaps.
// Package chance makes the fit.
package maxima

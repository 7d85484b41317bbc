// Package dem finds the mistakes in a digital elevation model that would give a
// plausible but wrong flood, and joins its tiles.
//
// There are three kinds. A marker for missing data may pass for a height, which
// [Surface.CheckValues] finds. Part of a grid may be in another unit, which
// [Surface.CheckSeams] finds, or [JoinTiles] if the tiles are still apart. And
// two files may measure heights from different datums, which a [Datum] finds if
// it is shown every file of the study.
//
// Nothing is repaired, since only the analyst knows which of two files is right.
package dem

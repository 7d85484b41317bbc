# Inch mark joins rows

**Found by** a model, in trying an earlier fix.

**How it shows.** In a table that has a space after each comma, a quote that is left open can drop the rows up to a later inch mark.

**Cause.** In a cell that spans lines, `csvrow.CheckQuotes` takes a comma with a space after it for prose, so that notes and addresses pass. This is what [an earlier fix](ditto-marks-drop-rows.md) left.

**Fix.** A space after a comma is no sign of prose in a row that has such spaces outside its quote marks. Lines that have their numbers in the same columns count as rows too, whatever their spacing. Flood studies' tables share the check.

**Cost.** In a table with such spaces, a note whose lines each have a row's number of commas is refused. It cannot be told from the mistake.

**Test.** `TestNoQuoteMarkDropsATypedRow` now draws inch marks too.

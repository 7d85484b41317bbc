# Inch mark joins rows

This bug is open.

**Found by** a model, in trying an earlier fix.

**How it shows.** In a table that has a space after each comma, a quote that is left open can drop the rows up to a later inch mark.

**Cause.** In a cell that spans lines, `csvrow.CheckQuotes` takes a comma with a space after it for prose, so that notes and addresses pass. This is what [an earlier fix](bug-ditto-marks-drop-rows.md) left.

**Test.** `TestKnownBug_inch_mark_joins_rows`, in `jobfile`, is expected to fail.

# Last row fills a polder

This bug is open, and no fix has been tried here.

**Found by** a model, during work that was never released. Release 0.6.0 has it too.

**How it shows.** A time series that ends while its flood is still falling can double the loss of a low polder.

**Cause.** A flood that goes on after its series holds the last row for up to 96 hours, and that row may have a tenth of the flood's rise left in it.

**A fix to try.** Let a flow or surge that is still falling go on to its series' lowest value. The unreleased commit 9a120605 has such a fix.

**Test.** `TestKnownBug_last_row_fills_a_polder`, in `models/flood`, is expected to fail.

# Cell error is too low

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](bug-loss-moves-with-the-cells.md).

**How it shows.** The stated error from the size of a study's cells can be a third of the true one.

**Cause.** The check takes the 10-, 50- and 500-year floods, and sets their changes against each other. On a low coast most of the loss comes from commoner ones.

**A fix to try.** Take the 2-, 10- and 100-year floods, and add up the sizes of their changes. The unreleased commit 9a120605 has such a fix.

**Test.** `TestKnownBug_cell_error_is_too_low`, in `models/flood`, is expected to fail.

# Cut floods pass too low

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](bug-cut-before-the-ground-loses-nothing.md).

**How it shows.** With `duration_hours`, a study passes though 5% of its loss comes only later, or more in full mode, and its stated error leaves that out.

**Cause.** The later loss is measured only to decide whether to refuse the study.

**A fix to try.** Add it to the stated error.

**Test.** `TestKnownBug_cut_floods_pass_too_low`, in `models/flood`, is expected to fail.

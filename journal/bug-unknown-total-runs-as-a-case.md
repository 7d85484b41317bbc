# Unknown total runs as a case

This bug is open.

**Found by** a model, in trying an earlier fix.

**How it shows.** A row of totals runs as a case if the table is short or rises in steps, and its label is not a word for a total that Tidepool knows.

**Cause.** A sum alone proves little, since durations of 1, 2, 3 and 6 hours are ordinary. This is what [an earlier fix](bug-table-runs-its-row-of-totals.md) left.

**Test.** `TestKnownBug_unknown_total_runs_as_a_case`, in `jobfile`, is expected to fail.

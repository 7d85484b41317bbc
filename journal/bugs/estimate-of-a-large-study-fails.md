# The estimate of a large study failed

`TestStudyOnAPool` showed it, on a machine so busy that its estimate went on to larger cells. It ended with "shard 0 failed: exited with code 1", as any large study in fast mode would have.

**Cause.** Floods on larger cells are timed with one building. A fix of this release gave fast mode's years an input with a value for each building, and made it from that one.

**Fix.** The years that are timed have every building again.

**Test.** `TestAnOutlinesYearsRunOnLargerCells` failed without the fix.

# A stop cancelled a study that had been run again

A tester, a model, found this. [A fix](earlier-runs-job-takes-the-place.md) caused it. The stop kept the work of an earlier run's extension, and gave the shorter job no place.

**Fix.** A set's stop always gives it the place. That costs nothing.

**Tests.** `TestAStudysStopKeepsTheWorkOfAnEarlierRunsExtension` fails without the fix, and the tester's script passes.

# Flood tests skip the race detector

A reviewer, a model, found this weakness in reading the tests' history.

**How it shows.** Numerical tests were left out of the race detector, and later work had a data race in the study's tests.

**Fix.** Each kind of site that those tests run now has a small study under the detector: rivers, coasts, rain, correlated gauges, a breach, a topped wall, a sub-grid, a cut flood and a calm day. The figures are still checked only without it. 0.6.0's code does not have that race.

**Tests.** `TestASmallCaseOfEachNumericalTestRunsUnderTheRaceDetector` and `TestEveryStepOfAStudyRunsBesideTheOthers`.

# CI trusted cached results

**Found by** a reviewer, a model. `.ci/run` passed in a reused clone, on a commit that then failed under the race detector.

**Cause and fix.** Go answered from its cache. Every test in `.ci/run` now has `-count 1`, so a second run takes as long as the first.

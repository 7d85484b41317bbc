# A study's progress goes backward

This bug is open, and no fix has been tried here.

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** A study's progress falls when it submits further jobs.

**Cause.** `viewSet` takes the mean over the jobs so far, and allows for only one more.

**Test.** `scenarios/known-bug-a-studys-progress-goes-backward.py` is expected to fail.

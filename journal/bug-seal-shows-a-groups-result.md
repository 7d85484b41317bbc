# Seal shows a group's result

This bug is open, and no fix has been tried here.

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** `seal` gives a group's result to outsiders, through a screened job of release 0.5.0 that read it and named no group.

**Cause.** `withinSourcesGroup` acts only on a new submission, so a stored reader keeps no group.

**Test.** `scenarios/known-bug-seal-shows-a-groups-result.py` is expected to fail.

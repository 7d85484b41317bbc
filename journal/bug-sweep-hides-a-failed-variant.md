# Sweep hides a failed variant

This bug is open, and no fix has been tried here.

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** A sweep's row shows no failure while any variant still runs, and the filter for failed jobs leaves it out.

**Cause.** `setView.state` puts `running` before `failed` and `paused`, and the list filters by that one state.

**Test.** `scenarios/known-bug-sweep-hides-a-failed-variant.py` is expected to fail.

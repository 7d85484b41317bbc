# An inflow that leaps by under half overshoots

This bug is open, and no fix has been tried. A tester, which was a model, found it. On a steep, smooth channel, a point inflow that starts at 49% of its peak gives 4.05 m for 2.43 m.

**Cause.** [Only a leap of over half of the peak](bug-abrupt-inflow-overshoots.md) is eased.

**A fix to try.** Ease smaller leaps too.

**Test.** `scenarios/known-bug-inflow-that-leaps-by-under-half-overshoots.py` is expected to fail.

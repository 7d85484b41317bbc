# Incomplete sweep reads as sealed

This bug is open, and no fix has been tried here.

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** A sweep is called sealed once its failed variant is deleted, or to a reader who sees only its sealed variants.

**Cause.** `setView.state` goes by the jobs that are left, and never compares them with the set's places.

**Test.** `scenarios/known-bug-incomplete-sweep-reads-as-sealed.py` is expected to fail.

# Replaced jobs leave the page

This bug is open, and no fix has been tried here.

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** The web page cannot find a job that another has replaced in its study or sweep, even by its id.

**Cause.** A search gives a set's row in place of its jobs, and `newSetView` drops the jobs that have ended and are not current.

**Test.** `scenarios/known-bug-replaced-jobs-leave-the-page.py` is expected to fail.

# Python example seals a changed input

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](bug-python-example-shifts-files.md).

**How it shows.** `submit.py` submits an input's old bytes if the file changes during the upload, but keeps its size and time.

**Cause.** It compares only names, sizes and times before it submits.

**A fix to try.** Hash the inputs a last time, as the Go client does.

**Test.** `scenarios/known-bug-python-example-seals-a-changed-input.py` is expected to fail.

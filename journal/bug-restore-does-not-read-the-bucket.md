# Restore does not read the bucket

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](whole-restores.md).

**How it shows.** A restore from data folders names no loss if an object in the bucket is damaged.

**Cause.** It lists the bucket's objects, and reads none. It also names as lacking some inputs that were only moved, which the test does not show.

**A fix to try.** Read and hash each sealed job's objects.

**Test.** `scenarios/known-bug-restore-does-not-read-the-bucket.py` is expected to fail.

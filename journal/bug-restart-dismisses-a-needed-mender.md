# A restart dismisses a needed mender

**Found by** a tester, a model, in trying the fix that caused it. This bug is open.

**How it shows.** A crate is damaged in the bucket, and the leader is restarted before the job that makes its files again has ended. The pool deletes that job, and `doctor` is silent until another read fails.

**Cause.** [The fix](bug-found-files-still-hold-their-readers.md) takes an object that is not known to be missing for one that was found. A new process takes every listed object for sound.

**Why the fix stays.** The files can still be made again, and the old bug could hold their readers for good.

**A fix to try.** Dismiss a mender only once this leader has read and hashed the crates that it was started for.

**Test.** `scenarios/known-bug-restart-dismisses-a-needed-mender.py` is expected to fail.

# Deleted inputs stay in caches

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading the manual.

**How it shows.** Deleting a job does not take its inputs out of the caches of gateways, offices and agents.

**Cause.** Nobody tells them of a deletion, and a cache drops a file only to make room.

**A fix to try.** Tell gateways and agents to drop a deleted job's files.

**Test.** `scenarios/known-bug-deleted-inputs-stay-in-caches.py` is expected to fail.

# Extension passes the quota

This bug is open, and no fix has been tried here.

**Found by** a model, during work that was never released. Release 0.6.0 has it too.

**How it shows.** Extending a job whose `concat` rows were not declared stores them again, whatever the quota.

**Cause.** An extension copies its base's declaration, and takes over its rows with no vote, so nothing counts them first.

**A fix to try.** Have it declare at least what its base stores for each shard. The unreleased commit 9a120605 has such a fix.

**Test.** `scenarios/known-bug-extension-passes-the-quota.py` is expected to fail.

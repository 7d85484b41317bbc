# Gateway follows replaced pool

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](bug-dead-hosts-return-after-restore.md).

**How it shows.** If most coordinators and a gateway were down during a restore, they can return as the old pool and confirm jobs that the restored pool lacks.

**Cause.** Only a gateway or keeper that has met the restored pool knows its epoch, and the restored pool never calls the hosts that it gave up. A first try of the script left a second gateway up, and that one halted the old pool.

**A fix to try.** Have the restored pool keep calling those hosts, and halt them.

**Test.** `scenarios/known-bug-gateway-follows-replaced-pool.py` is expected to fail.

# New keys void a gateways receipt

This bug is open, and no fix has been tried here.

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** Just after the pool's keys are replaced, gateways do not notice that the coordinators' disks have gone back in time, so a revoked token can work again.

**Cause.** `checkTestimony` (`internal/api/witness.go`) ignores a gateway's receipt once its key is retired, and counts on the gateway getting one under the new key. But `Ledger.LastAudit` is not stored, so a leader that has restarted, as it must for new keys, gives none until the next change.

**Test.** `scenarios/known-bug-new-keys-void-a-gateways-receipt.py` is expected to fail.

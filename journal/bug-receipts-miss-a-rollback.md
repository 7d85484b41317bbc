# Receipts miss a rollback

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](receipts.md).

**How it shows.** A client can miss that the pool has lost its newest seal, above all after a leader's clock has run fast.

**Cause.** A client keeps three receipts, and orders those of seals by their dates.

**A fix to try.** Order them by epoch and log index.

**Test.** `TestKnownBug_receipts_miss_a_rollback`, in `client`, is expected to fail.

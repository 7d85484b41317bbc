# A halted pool passed for ready, and could halt its successor

**Found by** a reviewer and a tester, both models.

**How it shows.** A halted coordinator answered `/readyz` with 200. A replaced pool that a receipt had halted advised `pool new-epoch`, which puts it above the restored pool.

**Cause.** Readiness asked only the log. Neither the advice nor the command asked whether a later pool exists.

**Fix.** `/readyz` gives 503. `pool new-epoch` is refused while a later pool's leader is heard. The advice warns of this if the receipt is of a later generation.

**Cost.** A script that waits for a halted coordinator's `/readyz` now waits for the operator. `tidepool up` does not.

**Test.** `TestARestoredPoolHaltsTheOneThatItReplaced`, in `internal/node`.

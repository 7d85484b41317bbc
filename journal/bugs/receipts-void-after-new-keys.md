# New keys voided every receipt

**Found** by the tester of the operator's tools.

**How it showed.** After the first step of `replace-keys`, the pool was rolled back. It ignored the receipt of a job that it had lost.

**Cause.** A receipt was checked only against the newest signing key.

**Fix.** Every key in the pool's history counts. A retired key may be a thief's, who could halt the pool with it. So its receipts count only with a valid token, and only for epochs that began before its end: one `pool new-epoch` voids them all.

**Cost.** A wrong receipt costs one check of a signature for each key.

**Test.** `TestReceiptsCoverRevocationsAndOutliveNewKeys` and `TestARetiredKeysReceiptsCountUntilTheNextEpoch`, in `internal/api`.

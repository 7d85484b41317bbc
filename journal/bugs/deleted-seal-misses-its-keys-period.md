# A deleted seal missed its key's period

**Found by** a model, in reading what [a fix](admins-clock-disowns-seals.md) had left.

**How it showed.** If a clock was wrong while the pool's keys were replaced, `--pool-keys` could refuse the sound export of a job that had been deleted.

**Cause.** The pool dates its keys by the seals that it has, and deleting a job drops its seal.

**Fix.** The ledger keeps the first and the last date of each key's deleted seals, and `GET /pool/keys` covers those too. Nothing remains of a seal that an earlier release deleted.

**Cost.** About 80 bytes for each key.

**Test.** `TestTheKeysPeriodCoversTheSealOfADeletedJob`, in `internal/api`.

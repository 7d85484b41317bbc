# A client missed that its newest seal was lost

**Found by** a reviewer, a model, in reading [an earlier record](../receipts.md).

**How it showed.** After a seal by a leader whose clock ran fast, a client kept that seal's receipt in place of all later ones.

**Cause.** It ordered seals by their dates, in whole seconds and across epochs.

**Fix.** From version 6 of the rules a job's record has the log index of its seal, which the API gives as `seal_order`. The client goes by that. A receipt of another epoch always replaces the kept one. Dates order only the seals of earlier releases, among themselves.

**Cost.** A few bytes for each job, and one more field in the API.

**Test.** `TestTheNewestSealKeepsItsReceiptWhateverTheClocksSay`, in `client`.

# A report whose upload broke off could not be sent again

**Found by** a tester of the core, a model, on this release's code. The fix for [late retries](late-retry-undoes-unshare.md) caused it.

**How it showed.** A gateway was killed during `PUT /jobs/JOB/report`. The repeat, with the same id, got "an earlier try of this request was refused", for good.

**Cause.** A body that broke off was refused with 400, and the ledger remembered that refusal, though nobody had heard it.

**Fix.** Any body that breaks off is answered as one that stalls is: with 502, which decides nothing.

**Cost.** None.

**Test.** `TestAReportWhoseUploadBrokeOffCanBeSentAgain`.

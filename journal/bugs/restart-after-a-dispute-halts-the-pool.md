# A restart after a dispute halted the pool

**Found by** a tester, a model. No release had it.

**How it showed.** If a dispute was the audit log's newest line, a restart halted the pool as rolled back.

**Cause.** Receipts name the newest audit line by its log index. A dispute's line has its job's serial in its key too, so the look-up by index alone missed it.

**Fix.** The look-up takes any line at that index.

**Test.** `TestTheAuditLineOfADisputeIsFoundByItsMark`.

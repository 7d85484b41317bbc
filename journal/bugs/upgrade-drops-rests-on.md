# A half-upgraded pool dropped a job's source

The tester of the operator's tools found this. While one coordinator still ran 0.3.0, a job that read another's result was accepted without its link. After that result was disputed, `check-seal` still said `stands`.

**Cause.** The API left the sources out below version 3 of the rules, so the check that refuses what older coordinators cannot read had nothing to refuse.

**Fix.** That condition is gone. The submission is refused, and the message says to finish the upgrade.

**Cost.** Such jobs, and so flood studies, cannot be submitted while a coordinator of 0.3.0 is in the pool.

**Test.** `TestAPoolOfVersion2IsStillToldOfASourceSoThatItRefuses` in `internal/pool/ledger`.

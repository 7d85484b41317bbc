# A bucket's passing fault deleted a failed job's kept files

**Found by** a tester, a model, on 0.6.0.

**How it showed.** The bucket denied its objects for four seconds. The pool then deleted the crates of a failed job, whose 18 kept shards were gone.

**Cause.** The leader struck lost crates from the ledger so that their shards would run again. A failed job runs nothing, and the crates were dead objects when they came back.

**Fix.** It does so only for a job that runs or has its result.

**Cost.** A failed job whose crates are really lost still counts its kept shards. They run again once it is stopped or resumed.

**Test.** `TestAFailedJobKeepsCratesThatSeemLost`.

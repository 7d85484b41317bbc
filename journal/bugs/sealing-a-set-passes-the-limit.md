# Sealing sets passed the limit on running jobs

A tester, a model, found this. An analyst who sealed three screened sweeps had 1,200 jobs running, against a limit of 1,000.

**Cause.** A set counted as one job.

**Fix** (`api/control.go`). The limit counts the jobs that the seal reopens, by the list that the ledger uses.

**Cost.** A set of over 1,000 screened jobs must have some of them sealed by themselves first.

**Tests.** `TestTheSealOfASetNamesEveryJobThatItReopens` checks that list. The limit itself is shown only by the tester's script, which failed before and passes now.

# A sweep's wait ended in an outage

A tester, a model, found this in 0.6.0. An outage of 8 s during the call for the contract ended `sweep table --wait`.

**Cause.** Only the waits for each job were patient.

**Fix.** With `--wait`, each of the command's calls is repeated while the pool is unavailable or halted.

**Test.** `TestASweepsWaitOutlastsAnOutage`.

# Inputs and updates were downloaded again and again

**Found by** testers of the clients and of the pool's edges.

**How it showed.** Three variants of 70 MiB took turns in a cache of 100 MiB, and each was downloaded five times in a minute. A release that was cut short on its server was fetched at every look, past `--traffic`, and was not counted.

**Cause.** The rule of two downloads applied only to a job that was larger than the cache by itself. The updater never asked about the cap, plain HTTP was not counted, and only a failed self-test set a version aside.

**Fix.** The rule goes by the chunks that a job has fetched, whoever evicted them, once that is 16 MiB. A larger cache starts the count again. Updates are counted, and wait while the day's traffic is used. A copy that arrives whole but is not what was signed is set aside for a day, and one that the network cut is not.

**Cost.** A capped machine whose cache is too small for a sweep now gives its jobs back for the day, as it did for one large job. A release whose copy is mended reaches machines that met the bad one a day later.

**Test.** `TestAThriftyMachineStopsJobsThatEvictEachOthersInputs`, `TestADamagedCopyIsSetAsideButABrokenDownloadIsNot` and `TestPlainHTTPCountsAsTraffic`. `TestAnUpdateWaitsWhileTheDaysTrafficIsUsed` has the wait for the cap.

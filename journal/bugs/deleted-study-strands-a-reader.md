# Deleting a study stranded a reader

A tester, a model, found this. [A fix](../who-may-run-a-job.md) caused it. A deletion wrote the set's later group into each job's order. A reader in another group could then run nowhere.

**Fix.** The job notes that group apart, so it stays the weaker. That costs nothing.

**Tests.** `TestDeletingAStudyThatGotAGroupStrandsNoReaderInAnother` fails without the fix, and the tester's script passes.

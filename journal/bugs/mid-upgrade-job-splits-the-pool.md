# A job that was confirmed in mid-upgrade was lost

A tester, a model, found this. In a pool of 0.5.0 whose leader had been upgraded, a job with `workdir` or `table` was confirmed. The two older coordinators could not read its contract, and applied the entry as a refusal. The leader then differed from the majority and lost the job, and its receipt could halt the pool.

**Cause.** The check that keeps new things out of the log knew a command's fields, but a contract is only bytes in one of them. The API had a second check, for two of the four kinds of new contract.

**Fix** (`schema/layout.go`, `schema/released.go`). The one check also reads the version of each contract in a command, and the API's own is gone. The list of what each release can read now has an entry for each release. A leader raises the rules to the newest that all coordinators know, which may be neither its oldest nor its newest.

**Cost.** Such a job is refused, with the reason, until the last coordinator is upgraded.

**Tests.** `TestAContractIsLoggedOnlyOnceEveryCoordinatorReadsIt` fails without the fix. The tester's script passes with one coordinator upgraded, and with two.

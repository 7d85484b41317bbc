# A repeated ban hit another machine

The tester of the edges found this. After a restore, the guide says to repeat later bans. `worker ban 3` then banned an honest machine, and the one that had been banned fetched confidential inputs as worker 4.

**Cause.** Workers were numbered by arrival, so a restored pool gave the lost numbers out again. Nothing else named a machine.

**Fix.** Once a pool has raised its epoch, a new worker's number comes from a hash of its key, above a thousand million (`ledger/numbers.go`). The ledger's own ids stay dense, and only people see the number. Skipping some numbers lost, since a pool cannot know how many it has forgotten, and one backup can be restored twice.

A worker's key is shown with it, and in the audit log. `worker ban KEY` works before the machine is back, which then joins as banned.

A backup of 0.4.0 gets this once the restored pool has raised its rules, which takes all its coordinators to be up. Machines that came back before that get their numbers then, if the restore was within a day.

**Cost.** Ids of ten digits in a pool that has been restored. Two machines share a number across two lives of a pool with odds of one in three thousand million a pair.

**Test.** `TestAfterARestoreNoNumberMeansAnotherMachine` in `internal/pool/ledger`, and `TestAMachineCanBeBannedByItsKeyBeforeItJoins` in `internal/api`.

# A deleted job's files stayed

The testers of the rules and of the edges each found a half. A deleted job whose result another had read kept its inputs after that one had gone too, and for good if it was cancelled. A deleted job's reports stayed for 70 minutes.

**Cause.** A deletion freed only the files that its own job was submitted with. Nothing looked at a deleted source when its last reader ended in another way.

**Fix.** From version 4 of the rules, every command ends by burying the deleted sources of jobs that it ended without a result, and frees the files of all that it buried (`ledger/deletion.go`). Reports go with their last job, or when they are replaced. The rise to version 4 lets go of the sources that were stranded.

**Cost.** A look at all jobs' files when a report is replaced.

**Test.** `TestADeletedSourceGoesOnceNoJobRestsOnIt` and `TestReportsGoWhenTheyAreReplacedOrTheirLastJobIsDeleted` in `internal/api`.

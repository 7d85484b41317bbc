# Saving a disputed job's outputs succeeded

**Found by** a tester of clients, a model, as a lead.

**How it showed.** `outputs` exited with 1 for a disputed job, but with `--tables`, `-o` or `--files` it only warned. So a script went on with a result that may be wrong.

**Cause.** Saving asked only whether the job had failed.

**Fix.** All forms of `outputs` end as `status` does. They still save what was asked for.

**Cost.** A script that saves such outputs on purpose must allow exit code 1.

**Test.** `TestADisputedJobTellsItsAnalystEverywhere`, in `internal/api`, failed without the fix.

The same tester saw that a disputed study's page advised an export that only its job has. It now names the job.

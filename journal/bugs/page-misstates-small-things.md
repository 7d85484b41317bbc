# The page misstated small things

**Found by** a tester, a model, on release 0.6.0.

**How it showed.** A study that had done 29 shards of 100 read as 28%. A rerun could end before it was submitted. A failed job's kept shards went unmentioned. Deleting a job showed a throughput of 0 for ten seconds. In its last seconds a healthy study spoke of next jobs, though none was due.

**Cause.** A float holds 0.29 a little too low. A rerun that took up all its jobs ended when they had. The throughput was the change in a count that left out deleted jobs. The pool learns only at the end that a study has no more jobs.

**Fix.** All five are mended, at no cost. The ledger counts shards as they are accepted. A first fix added deleted shards back, and a tester showed that this took a deleted extension's inherited ones for work. A study's time left is "for its jobs so far", and only a set with empty places says that next jobs are due.

**Tests.** `TestThroughputCountsDeletedShardsAndNoInheritedOnes` in `internal/pool`, and `TestAStudyIsOneRowInABrowser` in `internal/api`. The script that showed the first passes.

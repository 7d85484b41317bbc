# A ban hides a failed job's outputs

This bug is fixed. Releases 0.6.0 and 0.7.0 have it.

**Found by** a tester, a model.

**How it shows.** A `screening` job fails at a shard, and keeps 200 shards. One of its voters is then banned or caught. `status` still says 200, but `outputs` covers only 10 to 34 of them, as its `provisional_shards` says. Nothing is lost: `stop` runs the others again, and ends with all 200.

**Cause.** The ban voids the only vote of some blocks, and a failed job gets no more runs. [Its kept shards count those blocks](ban-shrinks-a-failed-jobs-kept-shards.md), but `mayBeShown`, in `ledger/merging.go`, does not.

**What would not do.** To show them takes one more condition, but the outputs would then rest for good on the word of the banned machine alone. Fewer shards are better than wrong ones.

**Fix.** The pool runs those blocks again, though the job has ended, in the same lines and share as a sealed job's recheck (`ledger/reruns.go`). It runs nothing past the failure. The ledger took such votes already, so no rule changes.

That also mends a worse case, which real processes showed: a page that had been added up stayed in the outputs, with the banned machine's lie in it.

**Tests.** The transcript `failed-job-is-rechecked.txt`, and `scenarios/ban-hides-a-failed-jobs-outputs.py`. In about half of that script's runs a spot check catches the liar before the job fails, and it then shows nothing.

# A job waited for ever for a probation that nobody offered

**Found by** a tester, a model, as a lead: with one of three owners caught, a job that read another's result stood at 100%. A fuzz test then showed it on 331 of 3,000 seeds.

**Cause.** The source was `strict`, so its recheck needed the caught machine. But a probation was served only on a running job with work left, and the reader had none.

The same test showed a second cause. A caught machine was given its last block again and again, even when that no longer had a known answer. Those runs counted for nothing, and kept it from a later job that it could have served on.

**Fix** (`dispatch/probation.go`). A sealed job offers probation while another job waits for its recheck. A block that would not count is not given out.

**Cost.** None was seen.

**Test.** `FuzzPassingFaults`, which passed 6,000 seeds.

# A faulty engine's other seals were not checked again

**Found by** a model that read the manual, which said so. A miscompile that had missed a job's sample stayed sealed, even once another job had shown it.

**Cause.** `blameEngine` reached no other sealed job.

**Fix.** When a sealed job comes to [avoid an engine](faulty-engine-disputes-a-right-seal.md) that some of its votes ran on, its sample becomes the whole job. That works for archived jobs too. A difference starts a trial, which disputes the job. A report from a round of checks that began earlier is refused, or it could mark the new sample as done.

**Not chosen.** To void those jobs' votes would take three runs of each shard where this takes one, would hold up every job that rests on them, and would not reach archives.

**Cost.** Idle machines run all of that kernel's sealed work once more. Until then `check-seal` shows no doubt, and a pool that is never idle does not get to it. A screened job's outputs are still checked only when it is sealed.

**Test.** The transcript `engine-reaches-old-seals`.

# The checks of a wrong vouched job had sound machines caught

A tester, a model, met this in [the script of a banned vouched machine](ban-leaves-dissenters-caught.md).

**Cause.** No volunteer can overrule the vouched vote of a job with `vouched = true`. If that vote was wrong, each idle machine that checked the block was outvoted and caught. A job of 40 shards had all of 20 sound machines caught.

**Tried.** A vouched job took three such dissents in all, and its other contradicted blocks stayed unchecked. But three liars could then give themselves up, and so keep its sample from starting a trial.

**Fix.** In a sealed job, a dissent that only a vouched vote has overruled catches nobody. It stays among the block's votes, so it counts toward a dispute after a ban. If two owners share it, `doctor` names the vouched machine and the job. A dissenter is still caught once more volunteers have upheld the seal after it than share its answer.

A trial of such a block ends only with a vouched machine's run, and that machine may be away. So `doctor` is also told once both compilers contradict the vouched vote. Neither compiler is then found faulty on that machine's word.

One seed in 5,000 of `TestLives` showed that an objection could be left beside a run that had just been voided, so that a block stayed settled though its trial was open again. Such a block is now counted once more.

**Cost.** A liar is not caught for such a lie, and two can raise a false report. Neither changes a result. Before the seal a vouched vote catches dissenters as it did, since that is what saves a pool in which most lie.

**Tests.** `TestAWrongVouchedSealCatchesNobodyAndIsReported`, and the transcripts `engine-vouched-is-away` and `engine-vouched-before-seal`.

# A vouched machine that could not finish a shard hung its job

**Found by** a tester of the core, a model.

**How it showed.** A shard of a `vouched = true` job crashed on the only vouched machine each time. The job ran for ever, and `status` gave no reason.

**Cause.** A job fails only once no owner is left to try. The volunteers counted as left, though none is drawn for a block that lacks only a vouched vote. A block that lacked only another class hung alike.

**Fix.** For such a block only the machines that could give that vote count. After their fifth try the job fails and keeps its work, and until then `status` says what it waits for.

**Cost.** None.

**Tests.** `TestAJobFailsIfTheOnlyMachinesThatItNeedsCannotFinishAShard`, and `scenarios/crashing-vouched-machine-hangs-job.py` on real processes.

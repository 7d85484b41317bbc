# A restored pool's own past passed for another history

**Found by** a tester, a model, on 0.6.0.

**How it showed.** A pool was restored from its data folders. A second restore, from the new folders and a backup from before the first, refused them as parted. With `--accept-loss` it could take the backup, and drop later jobs.

**Cause.** A restore logs the entries after the store's checkpoint in one new term. Its history so lacked the leaders who had begun among those entries.

**Fix.** The restored checkpoint has the reigns of those entries too.

**Cost.** None. A folder that an earlier release has restored keeps its shorter history.

**Test.** `TestARestoredPoolContinuesTheReignsOfItsLog`.

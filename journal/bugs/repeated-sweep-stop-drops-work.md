# Repeating a broken `sweep stop` dropped accepted work

**Found by** a tester, a model, as it tried to break [an earlier fix](shorter-extension-never-stops.md). No release had it.

**How it showed.** A stop chose 40 shards, reached one variant that had ended, and broke off. Its repeat cut both variants to one shard.

**Cause.** A job that has ended is stopped by running it again shorter, and that job has no `stopped_from`. I had removed the rule that knew it by its longer predecessor, and changed the test that said so. Its few shards were then taken for the slowest variant's progress.

**Fix.** That rule is back, for any job that is no extension.

**Cost.** None.

**Test.** `TestStoppingASweepKeepsTheWorkOfTheExtensionThatHasComeFurthest` has that case again.

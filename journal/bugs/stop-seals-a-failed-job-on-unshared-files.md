# A stop sealed a failed job on unshared files

**Found by** a tester, a model. Release 0.6.0 has it too.

**How it shows.** After a share had ended, `stop` of a failed reader still had volunteers run shards on those files.

**Cause.** `checkMayResume` asked only for unfinished jobs.

**Fix.** It asks for one with kept shards too.

**Cost.** Those shards can be sealed only once the source is shared again.

**Test.** `TestAFailedJobCannotBeStoppedOnUnsharedFiles`.

# A stop could not be repeated once its screened job was sealed

**Found by** a tester, a model. 0.4.0 has the bug too.

**How it showed.** `stop --shards 8` on a screened job submits a shorter one. After `seal` of the longer job, the same command was refused over a key that the analyst had never given.

**Cause.** The repeat copied the longer job's assurance, which `seal` had raised. The shorter job did not meet that.

**Fix.** A repeat asks for the assurance that the shorter job has, and so finds it.

**Cost.** None. The shorter job needs a `seal` of its own.

**Test.** `TestAStopOfAScreenedJobCanBeRepeatedOnceThatIsSealed`, in `internal/api`.

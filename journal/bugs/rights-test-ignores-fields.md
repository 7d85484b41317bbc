# The test of rights ignored fields

**Found by** a reviewer, a model. `TestAnAnalystCannotReadOrChangeAnothersJobUnlessItIsShared` had stopped comparing a job's runs, checks and receipt, since checks of the sealed job changed them.

**Fix.** It turns those checks off, and compares every field again. It passed 25 runs of 25 on busy cores.

# A faulty vouched machine's ban cleared nobody once the job was cancelled

**Found by** a tester, a model. Every sound machine stayed caught, and no job ran again.

**Cause.** A verdict was lifted only when its block was counted again, and a cancelled or deleted job has no blocks.

**Fix.** A verdict names the vouched machines behind it, unless the volunteers' votes would have given it alone. It is lifted once all of those have been banned. For a machine that is on probation at the rise to version 6 of the rules, the verdict names every vouched machine.

**Cost.** A true liar that only the banned machine had overruled is cleared too.

**Tests.** `TestLives` and `TestABanClearsThemEvenIfTheJobIsGone`.

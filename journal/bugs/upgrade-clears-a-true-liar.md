# An upgrade could clear a true liar

**Found by** a reviewer, a model, in reading `migrateArbiters`. No release had it.

**How it showed.** A machine was caught under version 5 of the rules, on volunteers' votes. After the upgrade, the ban of the pool's only vouched machine lifted that catch, and the liar's other votes counted again.

**Cause.** Version 5 did not note on whose word a machine was caught, so the upgrade took it to be that of any vouched machine.

**Fix.** Such a guess only ends the probation, and the machine's old votes stay void. If the block is still there and shows the banned machine's part, the catch is lifted as before.

**Test.** The transcript `guessed-arbiter-is-banned.txt`.

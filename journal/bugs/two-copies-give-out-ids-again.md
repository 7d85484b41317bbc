# A pool that went on from two copies still gave out ids again

**Found by** a tester, a model, who tried to break [the fix for bans after a rollback](ban-after-rollback-hits-another.md).

**How it showed.** Two coordinators started on earlier copies, beside a third on its own old disk. The third led, and a repeated ban hit an honest machine.

**Cause.** Only a member whose own folder was a copy knew that the pool went on from copies.

**Fix.** Members tell each other in their hellos, which a copy sends before it votes.

**Cost.** None.

**Test.** `TestAMemberWithItsOwnDiskKnowsThatTheRestAreCopies`.

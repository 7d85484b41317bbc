# A job was sealed on an archived source that was owed a recheck

**Found by** a tester, a model. After a ban in a pool with 600 archived jobs, an extension of the last was sealed with a wrong hash, and disputed 12 seconds later.

**Cause.** A job waits only for blocks that have been recalled, and the leader's search goes through all archives in turn.

**Fix.** Once a job is complete, its sealer searches the archives of its own sources, and recalls their suspect blocks. Those need not wait for room behind other rechecks. Only the leader changes, so this holds under any rules.

**Cost.** After any catch, the seal of such a job waits about one tick for each 8,000 blocks of its archived sources. It searches at most three times, or a fleet with frequent catches would never seal it.

**Test.** `TestAJobIsNotSealedOnAnArchivedSourceThatIsOwedARecheck`.

# Small pools wait or fail

Earlier work knew that three noisy machines fail 6 first jobs in 311, and left seed 4 out of a test for it ([noisy-fleets](noisy-fleets.md)). One slip also stops a `strict` job of three owners. The bug stays open.

**Cause.** A vote is final, so once all have voted without a winner, only a new owner can help.

**What we tried.** In a pool of up to four owners, the leader had such a block run again, up to three times (a6b117c). All 311 jobs then ended rightly.
But the old votes were made void, and a model tester showed on real processes that three fast liars then sealed 8 jobs of 8 against a vouched machine.

We mended that (c86a86a): an old vote counted against other answers until its own worker replaced it. The tester's script passed, all 311 jobs still ended, and 3,000 small pools with liars sealed nothing wrong.
Nobody else had time to test it, and a failed job is a lesser bug than a wrong seal, so both commits are reverted. They are the place to start.

**What stayed.** `FuzzAgents` found meanwhile that a replaced first vote was listed twice for a noisy fleet's doubts, but once after a restart, so that coordinators' digests differed. The list now has each block once.

A recheck also waits for a third owner, since two who uphold a sealed answer may be the banned one's friends. Packages `fleetsim` and `pool` each have a `TestKnownBug_small_pools_wait_or_fail`, for the failed job and for the recheck.

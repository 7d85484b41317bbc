# A starved pool refuses late

**Found by** a fault run. This bug is open.

**How it shows.** With the servers, the agents and the clients all on one core, `tidelab faults --for 200s --agents 100 --analysts 4 --seed 911` reports calls of `status` that take over 5 s, and up to 20 s. All fall within a flood or a slow node's time, and the pool had its majority. On two cores there were none.

**One cause, whose mend was taken out.** One late dial, or two late answers, make a client take the pool to be [far away](far-client-refuses-late.md). It then allows seconds more for every call. In a989b29a a quick round trip overruled slow ones.
With that, three tests' clients gave up on a sound pool on a loaded machine. We infer that the mend took away the patience that they needed, but could not reproduce it.

**The other causes.** We traced every late call of a run with that mend. None allowed for any distance. Each had been given new patience, either for a sign of life after its first 2 s, or because its client's other calls were being answered.
The guarantees allow that, since the five seconds count from the end of a busy pool's wait. The checker cannot see that wait, and holds every `status` to five seconds. It reported 9 calls before the mend, and 21 and 38 after it, so runs differ far more than the mend shows.

**What was weighed.** A read could be ended at five seconds whatever it has heard. It would then call a pool that works unavailable, which breaks the promise that a flood refuses nobody else. The opposite fault has the same root: a command that meets only silence in a crowd cannot tell that from a dead pool, and gives up.

**Test.** `TestKnownBug_starved_pool_refuses_late` is expected to fail.

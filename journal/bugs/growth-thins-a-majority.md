# A pool that grew by two kept a value on two of five disks

**Found by** the pool simulator, at seed 599, once it drew growth.

**How it showed.** Two coordinators were added to a pool of three, and got their votes 0.3 s apart. A value that had been put on two of the three was then confirmed, and neither newcomer had it. Until they fetched it, losing those two disks would have lost it, which a pool of five must survive.

**Cause.** One coordinator is spared each value, and that turn could fall on a learner, which then got its vote without it. I first blamed two other gaps, which are real but were not this seed's. A put counted as safe if the disks were the same as at its start, and a learner that gets its vote is the same disk. A learner also got its vote on its last word that it lacked nothing, which could be older than the previous promotion.

**Fix.** Only a voter is spared. A put is repeated if the number of voters has changed meanwhile. A learner's word counts only if it had applied the latest change of members by then. So each newcomer has whatever a smaller majority had confirmed before the one before it.

**Test.** The simulator's fault `growth`, which checks at every entry that each value is on a majority of disks.

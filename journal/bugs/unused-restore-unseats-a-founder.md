# An unused restore made a founder give up its disk

**Found by** the pool simulator, at seed 20110 with `--log-only`: one of 20,000.

**How it showed.** A founder of a pool of five was killed before it had followed any leader. One other disk was emptied, and a third got a restore that nobody confirmed. The founder came back, saw the restore lead its own group, and gave up its vote. Two voters of five were left, so the pool stopped for good.

**Cause.** A rule said that a founder which has promised nothing is stranded if any other group has a leader. That dates from when only a founding could make another group.

**Fix.** The rule is deleted. If another founding has a leader, then most founders are in it, so the first group is stillborn by the rule beside it, and its member becomes blank and joins. Ignoring only a staged leader would have kept two rules for one case. What is left over is a founder that stays down until the other founders have been removed: it then waits, as any disk of another group does.

**Test.** `TestAnUnusedRestoreCostsNoFounderItsVote`. `TestFoundingSurvivesEmptiedDisks` passed 10,000 seeds without the rule.

**A false alarm** in the same sweep, at seed 7874, said that `recover` would confirm a restore though nothing was given up. The simulator had destroyed four disks, and the fifth was that of a founder which had never joined. So all were up and empty, and `recover` was right. The check now demands a refusal unless every other coordinator answers and has no entry in its log or in a store, which it reads from the disks. Asking for no store at all was too much: at seed 304107 a founder lost power between building its empty store and naming it. `TestARestoreIsRefusedUntilEveryDiskIsKnownToBeEmpty` goes through the first of those cases.

# Three waits around jobs of maps

[The closing runs](../closing-runs.md) and [the outside checker](../checking-from-outside.md) saw each, and explained none.

**A last shard stood for 45 s through several changes of leader: fixed.** A new leader waited 15 s for a value that was promised to the last one, and each change began that again. It now waits 3 s if the job has little else left, as the manual says (`coordinator/holders.go`).
That costs one more run if the holder is only slow to come back. `TestANewLeaderDoesNotWaitLongForTheLastValueOfAJob` shows it. We cannot prove that this was the cause on that day.

**Small jobs stood for 61 s: not reproduced.** In the fleet simulator we ran `field-maps` at a twentieth of its size, with shards of 6 s, and submitted a job of 20 short shards every 5 s.
The six runs were cold and warm, with the small jobs from the same analyst and from another, and two had two changes of leader. The slowest of about 230 small jobs took 11 s. The run that showed it had cut a server's power for 60 s, which may be the better explanation. We did not try it on real processes.

**A job of maps accepts little at first: slow, but no stall.** The same runs had 3 to 5% accepted after 40 s, of about 190 s in all, and the count rose in every 5 s. Blocks of one shard changed nothing, so their size is not the cause. We did not find it, and changed nothing.

## Leads that were tried with these

- **Long shards ended as endless: fixed.** On three machines, a small job every ten minutes stopped every run of a shard of 30 minutes, which had no vote after eight hours. A job that has had to start again three times, and is within its share,
  now keeps its runs until they are twice as long as any that it lost (`dispatch/reclaim.go`). So in a tiny pool endless shards can in the end hold others up, for their `timeout` at most. The test is `TestAStreamOfSmallJobsDoesNotKeepLongShardsFromEnding`.
- **Lost values were run again with no reason in `status`: fixed.** It now gives one (`TestAJobSaysThatItRunsLostValuesAgain`). They are still found one at a time.
- **Inputs beyond every cache: not reproduced.** Three real agents with caches of 100 MiB ran shards that each read 150 MiB, and sealed the job. Agents with a cap on traffic give such a job back by their own terms, and were not tried.
- **Blocks reopened after a change of leader: not reproduced.** With no faulty machine, no block was reopened in the two simulated runs with changes of leader. A catch reopens blocks by design.

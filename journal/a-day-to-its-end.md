# A day to its end

This follows [shared-costs](shared-costs.md) and [larger-pages](larger-pages.md). No `day` had been run to its end since, and no `mix` had had its hashes checked.
Servers, fleet and clients shared eight cores of a machine whose load was two to four times its cores. CPU times are thus about twice those of a quiet one, and two runs of one build differ by up to a third.

`tidelab bench day --lean --agents 6000 --shards 300000 --faster 5` stored its 100,000 jobs in 161 s, and a coordinator then had about 310 MB. It ended 98.8% busy, at 3.44 times the offered work for each accepted shard. All 7,328 checked hashes were right.

## What did not finish

| Fault | Cause | Cure |
|---|---|---|
| A job of one map took half a minute. | An upload's window grows if it comes within 0.4 s, and the leader counted its own queue in that. A map of 0.5 MB then needs 30 round trips. | The gateway times the window. By itself that left 29 small jobs of a morning unended, in place of 58 to 102. |
| The same | A gateway ships for eight chores at once, to spare a slow link. Each turn also waits for the leader several times, so two gateways shipped a few maps a second. | A gateway gets up to 48 turns while its chores are large and quick. With both, every small job ended. |
| The full day was refused for room on disks with 23 GiB free. | A job booked a value for each shard, though it has larger pages. | A variant of 2,000 shards then booked 0.14 MB in place of 7.8. That was too little, since many such jobs filled a small disk with their unmerged blocks. A job now books a page of those too. |
| A sweep took minutes to submit. | Variants that differ in more than arguments each took ten turns of the lock, one after another. | 128 share those turns. |
| Two sweeps in ten could not be stopped. | At a mean of 20 shards, the slowest of 500 variants had 4 accepted, and as many under way as any other. | Sooner than refuse, a stop goes by the shards that have a first vote. |
| The mix left its sweeps unchecked. | The benchmark waited for 5,000 variants one by one. | It asks for the sweep. |

A submission of 10,000 variants holds each ledger for about 0.25 s, and their stop for 0.5 s. A sixth of that was a second look in the store for each new id, which is gone. The rest is making the jobs, and still pauses the votes.

## Speed

| Change | What it gained by itself |
|---|---|
| A young sweep's blocks grow with the leader's load. Ten new sweeps had sent 76,000 votes on single shards in half a minute. | In one pair of runs on 8,000 agents: 99.7% busy in place of 88.8%, 566 µs a shard in place of 687, and a p99 of 7.1 shard times in place of 15.0. In the simulator a vote has 3.0 shards in place of 1.9. |
| A job that fits its slots is not searched for an overflow in its first 16 shard times. | It was in that pair too. It spares up to two of a map's five readings. |
| Garbage may come to four times the heap that has pointers, within the same bounds. | The collector's share of all servers' time fell from 12.7 to 8.6%, in one pair of runs. The leader had 12% more memory, and a gateway 23%. |
| [Slots are not taken back](taking-slots-back.md) from a run that is merely late. A rescue expects such a run to need eight times as long again as it is overdue, and by that a block of 16 soon seemed endless. | In three simulated days of 1,000 machines, stopped runs had taken 20,000 to 28,000 of about 300,000 shard times, and now take 2,100 to 4,300. Many had a copy anyway, so the runs a shard fell by only 1.6%. The slowest variant had 0.90 to 0.96 of the mean, in place of 0.85 to 0.94. On separate hosts this had been a sixth of the leader's lock. |

The first form of the last rule let a job whose shards had all turned endless keep the whole fleet for most of the time. So it now holds only while the job's other runs still end.

`tidelab bench mix --agents 10000 --shards 500000 --faster 7` then ran three times on each of two commits, by turns. Other changes lie between them too. This fleet offers about 10,000 accepted shards a second, so it limits the second row.

| | Busy | Accepted shards a second | Servers' µs a shard | Small jobs' p99 | Those that never ended |
|---|---|---|---|---|---|
| 10cf1ae6 | 85 to 92% | 6,030 to 6,950 | 522 to 700 | over 28 | 58 to 102 |
| f5d93ca4 | 98.3 to 99.9% | 9,410 to 10,060 | 394 to 451 | 6.6 to 8.6 | 0 |

One more run of the second commit went to its end: every sweep could be stopped, and all 5,786 hashes were right. Its variants were still young, and the slowest had only 0.15 of the mean.
The first row also left most of its maps undone. **The aim of about 110 µs is missed by far.** [What is left](where-the-time-goes.md#the-days-mix) is flat.

A quarter `day` on lean stand-ins then ended 97.5% busy, with all 6,310 hashes right. Its slowest variant had only 0.61 of the mean, at about 100 shards each in blocks of 16. The full day on separate hosts had 0.89, before these changes.

## On separate hosts

Commit f5d93ca4 ran the mix twice, on coordinators of 8 cores with 50 ms to the fleet. No host's cores were full.

| | Accepted shards a second | Offered ÷ accepted | Shards a vote | Votes a second | Small jobs' p99 |
|---|---|---|---|---|---|
| 40,000 agents, `--faster 12` | 35,200 | 6.9 | 17 to 21 | about 13,000 | 10.6 |
| 120,000 agents, `--faster 6` | 23,400 | 15.7 | 46 to 50 | about 7,500 | 11.0 |

The fleet was busy, and the leader's lock was held for most of the time, so blocks grew. We infer that they then came too late to count. A block of 20 takes an ordinary machine over four shard times, waits behind one or two others,
and needs two such rounds. The measure ends at 35 shard times, in a pool that began empty. So this rate goes by the votes that the leader can count, at about ten shards each. Raising it needs a cheaper vote,
or agents that get their next large block only when the last is nearly done. Neither is built.

Two changes followed from those hosts' profiles, and have not been timed there.

- To list a sweep worked out 17 forecasts, and each looked at all its blocks. That was over a fifth of the leader's lock while ten sweeps were watched. Variants now share their sweep's forecast.
- In `field-maps`, coordinators added up two fifths of the voters' values beside six keepers, though their links were full of the sums that only they store. A coordinator's task now counts as up to four of a keeper's.

## What failed

| Try | Outcome |
|---|---|
| At most 500 syncs, and writes to each follower, a second | A job of one shard cost 5.2 and 7.2 ms, against 5.9 and 7.3. Relative to the gateways' time, which it cannot change, that is under 3%. So entries already share their syncs. At 250 it was no better. |
| A variant's shards under way count for a quarter or a third in its lead, and not for half | The slowest variant had 0.81 to 0.86 of the mean, against 0.91 (simulated). |
| A variant's block may stay open for half as long | No more even, and 1% more runs |
| Batches that a sweep's variants share | Not built. The log and the store are 13% of the time in all, and each page must pass through them anyway. |

A job of one shard still costs the coordinators about 6 ms, where the aim is 1 ms. Its profile has no part above an eighth: signatures take 12%, the log's messages 12%, its syncs 7%, and lookups in the store 6%.

# A working day on real processes

## The problem

Every figure was of one job on an idle pool, and `tidelab bench share` had no sweeps, no past and no evening. The simulator charges nothing for a leader's CPU, its sockets or its store, and those were what ten sweeps ran out of.

## Choices

- **Analysts ask on a timetable, whether or not their last job has ended.** If each waited for the last, a slow pool would be asked less, and would hide its worst waits. It also means that an analyst's small job meets that analyst's own sweep.
- **A small job's time runs from when it was due,** so refusals and retries count. One that never ends counts with the time that it has had, and the run says how many there were.
- **The past is run by another, small fleet.** Storing it takes a time that depends on the release, and a stand-in fleet's exodus counts from when it is ready. So the day's fleet joins afterwards, all of it novices, and the first 15 shard times are not measured.
- **Machines that go home freeze, and later wake with what they held.** That is harder on the pool than a clean leave, since it must notice the silence, and then gets thousands of stale answers.
- **The busy share comes from the stand-ins, and not from the pool.** In one early run the pool said that 3,929 of 3,936 slots were busy, and the stand-ins said 20%. Beside it stands the work offered over the work accepted, since a fleet can be busy to no purpose.
- **Sweeps outlast the day,** or the fleet would idle for lack of work. They are stopped at the end, so that their shards are checked too.

## What failed

At first a job of maps could have a hundredth of the largest job's shards. Each map is 2 MB that a stand-in really packs and hashes, and that took half of the fleet's CPU. With 1,000 agents on three cores the fleet was 20% busy, which measured only the stand-ins. Such jobs now have a thousandth, and three cores get 500 agents.

The first small test also found [a collapse in the clients' connections](a-crowd-of-calls.md).

## What the first large runs found

The simulator met the day's targets at full size, and 500 real agents were 99.7% busy. Then 20,000 real agents with shards of 2 s were 5% busy. Three causes came to light, one behind the other. These are single runs.

1. **A fleet's process ended.** I did not keep its message. Each small job got an instance of its kernel for each of 32 cores, so I take it to have run out of mappings or threads. Since dc0a24e7 a small job's runs take turns. That may not have ended it: a later run of 20,000 agents at twice the pace left what looks like another crash, and gave no figures.
2. **Stand-ins queued for the agent's list of loaded kernels,** which each load sorted under its lock. With 1,500 agents, 2,680 of 6,000 slots were waiting there. With a list in order of use (4eb9ccd0) they were 94% busy. 20,000 agents with shards of 2.5 s were then 21% busy.
3. **Waiting clients starved the votes.** The leader lets all waiting requests have its lock between any two steps. With 5,000 agents it was taken 7,100 times a second, a gateway got 3 frames a second through, and a vote took 6 s to be acknowledged. Slots idle meanwhile, jobs take longer, and so more clients wait.

For the third I ran three builds side by side, each on ten cores of one noisy machine, with `--agents 5000 --shards 250000 --stored 0 --faster 5`. The figures are of the morning.

| Build | Busy | Votes a second | Median seconds to acknowledge |
|---|---|---|---|
| 4eb9ccd0 | 38% | 3,040 | 6.0 |
| Connections ask whether their gateway is revoked without the lock | 40% | 3,160 | 7.8 |
| Also, steps keep the lock three times as long as they waited for it | 44% | 3,800 | 5.5 |

I had expected those two changes to end it. The first gains nothing that this run can show, and the second little. With both, 10,000 agents at four times the pace were 63% busy, at 10,600 votes a second. That asks for the full day's rate of votes, and four times its rate of jobs.

**So the day's target is not met on real processes beyond about 1,500 agents at five times the pace.** One large job gets over 50,000 votes a second from the same leader. The leads, from a profile of that last run:

- A variant of a thousand shards has a page for each shard. So every block is one shard, and every shard is folded by two keepers in a call of its own or with a few others. Those calls and their plans took a fifth of the leader's CPU time.
- Each log entry is one step, and the next is posted only when that has ended. So every entry waits behind a tick and a frame from each gateway. In 30 of 40 samples the log was waiting for such a step, and a ballot took a second to be applied. **This is the best lead:** the log should apply all that it has in one turn. The disk is not the cause, since a pool in memory was as slow. One run in which a turn waited up to 1 ms for its next step was 66% busy, against 49%, but the machine's other load had fallen too, so I did not keep that.
- An agent holds spare work for only a few round trips of an idle leader.
- Each poll of `wait` checks its receipts' signatures twice, which took 5 to 10% of the leader's CPU time.
- In the worst run the leader ran out of file descriptors, minutes into the overload. I do not know what held them.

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

# Third votes from idle machines

**The problem.** A pair of colluders that won was never caught, since nobody ran its block again. On eight classes with the largest budget, wins by two were nine tenths of the real risk.
Three votes on every block would end them, at 3.0 runs a shard in place of 2.3, and the analyst would wait for all of it. Pools are often idle, so the third vote can come after the seal.

## Is a check a vote?

| Design | For | Against |
|---|---|---|
| An ordinary vote on the settled block | The ledger has the whole story, and a checker's catch reopens its blocks. | One more logged vote for each shard. Every frozen page is thawed and written again on all coordinators. An archived block must be recalled first, and a recalled block is in doubt. |
| **A probe, logged only if it differs** | The log gets one small entry in half a second: the pages that are done. A page and an archive both give all that is needed, which is a fingerprint and the backers. | A checker who is caught later does not reopen what it upheld. |

We built only the second. The first fails the rule that a check raises no doubt, unless recalled blocks get a state of their own. What the second loses is small: a checker who upholds a lie is
a third colluder, and the block is still rechecked if either of the first two is caught.

A dissent carries its block's fingerprint and backers, since the job may be archived between the draw and the answer. The ledger then gives the block its old votes back, so that the pair is caught and not only overruled.

Progress is a bit for each page, and not a cursor, so one block that nobody can finish holds up only its own page. Only one report is on its way at a time. Otherwise a page could count as done though the dissent in it was refused.

## Who checks?

The obvious scheduler hands a check to whichever machine is idle. On a busy pool those are the colluders, who can always seem idle. So one machine is drawn, from busy and idle alike, with no second candidate.
The check waits in that machine's own line, is cancelled when a lease is sent, and is sent again a second after the last lease. Another machine is drawn only if the first is silent, and that clock runs only while half the fleet is idle.

We first meant to pass over machines whose lines were long. That is a preference too: where few owners may check, the honest ones fill up, and a colluder who claims 256 slots never does. There is no such veto.

A check is no lease, so no forecast, draw or fair share sees it. That is why it costs the next job nothing, and why it needed only a few lines in the dispatcher's other files.

A dissent does not end a check, since it is void if its machine is caught on another block. Three do. Without that limit, a faulty vouched machine had eight honest checkers caught in every round. We saw that on paper, and not in a run.

## What it gains

The colluders have ten times their share, so the real risk is the wins by two over 10, and those by three over 100. All trials are `tidelab sim trust plotter --agents 4000 --share 0.02`
on eight classes with `--shards 20000 --as-if-shards 2000000`. The jobs' own runs are the same with and without checks.

| Tactic | Jobs | Won by two | By three | Real risk | Undisputed after the checks | Gain |
|---|---|---|---|---|---|---|
| `tail-wave`, seeds 1001 to 1300 | 300 | 14 | 16 | 0.52% | 0.053% | 10 times |
| `tail-wave --claim 0,1` | 200 | 19 | 15 | 1.03% | 0.075% | 14 times |
| `fast --claim 0,1` | 200 | 12 | 5 | 0.63% | 0.025% | 25 times |

An office with an accomplice won 3 of 200 jobs, and 13 of 200 with that budget. It kept none.

No win by two stayed undisputed. We expect about one in 25 to do so at this share, and one in 250 at the real one: the checker may be a colluder, and so may the next voter after its dissent.

**The cost to the next job.** On `field` with 1,000 agents and 24 seeds, a job that began 10 s after a seal had a stretch of 2.648 ± 0.020 with checks off, and 2.641 ± 0.022 with them on.
An earlier look, with 8 seeds and 2,000 agents against release 0.5.0, had shown 2.61 and 2.66. That is why we ran more.
On a real pool of 300 stand-in machines, six jobs of 4,000 shards took a median of 3.58 s after checks had filled 82 to 98% of the slots, and six took 3.69 s with checks off.
Jobs of ten shards took 0.7 to 1.2 s, and 0.5 to 1.2 s. There 28,830 shards got their third votes in 25 s and 35,055 runs, though the leader was killed halfway.

**A wrong guess.** We took an idle agent to be free. At the end of a large job of short shards many are idle, but the leader is not, and their checks took its time: a tenth of `brisk` took 22.1 s in place of 13.8.
`TestShortShardsTakeFewVotesFromTheStart` found that. While jobs run, checks now wait until neither the fleet nor the leader has been busy for 30 s. That job then runs exactly as with checks off.

## What is left

- Release 0.7.0 mended three gaps: [a pool that is never idle](bugs/busy-pool-checks-nothing.md), [a checker who is caught](bugs/caught-checker-reopens-nothing.md), and [the archives of 0.5.0](bugs/old-jobs-get-no-checks.md).
- A new leader repeats the pages that were open. With three changes of leader, `TestChecksGoOnUnderNewLeaders` allows a quarter more runs.

## The rules in detail

These are the details behind [the manual](../docs/trust.md#after-sealing), as of release 0.8.0.

Checks run newest job first on idle machines, and stop the moment that a job wants the machine. On a busy fleet they run oldest job first. They stay in the job's group, and a change of leader restarts no wait.

If a check gives another answer, the block gets more votes. A wrong seal is then disputed, and all who gave or upheld it are caught. If the machine that checked a block is later caught or banned, the block is checked again.

A recheck's limit for a shard is at most 30 days, unless the job's own `timeout` is longer. A job that waits for the recheck lends it its own share of the fleet, and its own `timeout` if that is longer still. While no job waits, the pool doubles the limit each time that nobody can finish.

If a vouched job's vouched vote is void, its recheck waits for another vouched machine, even one that is paused or has been away for up to three days. If none is left, volunteers can dispute the seal, but not end the recheck. Once a job is sealed, a machine is not caught for an answer that only a vouched machine has overruled.

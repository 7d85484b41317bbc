# Speeds that ran away

## The problem

One `strict` job of short shards on three honest machines ended every coordinator, and did so again after a restart. A block's voters each moved towards
the cost that they agreed on, and each step was clipped at two doublings. With two voters the steps are opposite, so the clipped ones still cancel. With three, and one
time far from the other two, only that one was clipped. Times show only how fast machines are against each other, so nothing pulled the sum back. Speeds reached zero or infinity,
a count of agents became `int(NaN)`, and a slice was cut at a negative length. With real agents of four slots, 28,000 blocks took all three speeds to 1/300.

No simulation had shown it. Simulated times were never four times apart, and nothing looked at the estimates.

## The options

| Option | Verdict |
|---|---|
| Only bound each speed | No crash, but all speeds drift to the bound, where they no longer differ. |
| Rescale all speeds now and then | A pass over all workers and all jobs' costs, and the leader's own estimates would jump. |
| Subtract the mean of the clipped steps | They cancel, until one worker is at its bound. A machine that claims to take no time then pushes all others to the other bound. |
| **Shrink all of a block's steps by one factor** | Chosen. They cancel whether the limit is the size of a step or the bound. |

Newcomers take larger steps than others, so the sum is not kept exactly. Each block therefore also takes back a thousandth of a speed's doublings. That biases a speed by 0.4% of its own logarithm.

Only the chosen rule was built. `TestNoClaimedTimesDriveTheSpeedsAway` fails within a simulated second if the old step is put back.

## The other estimates

| Estimate | Could it run away? |
|---|---|
| A job's mean cost, in the ledger | Only with the speeds, or from a time that overflowed 32 bits. It is now bounded. |
| The same, in the leader | Yes. A lease from an earlier leader could claim a century, and the mean forgets nothing. Such a claim now counts only if the job's cost bears it out. |
| The same, downwards | Yes. Eight first times of 10⁻⁴⁵ s would hold the mean down for thousands of shards, since each later one may be at most 16 times the mean. No shard is now believed under a microsecond. |
| A job's share of its capacity | It became NaN when the fleet had no capacity. |
| The ranks that may join a crew | They doubled for ever, which did no harm. They stop at 1. |
| The leader's own speeds, waits and shares | No: each is tied to the ledger's speed or to the leader's clock. |

Both simulators and the fuzzed agents now call `CheckEstimates` at every step. The pool simulator's agents and the fuzzed ones report times from a nanosecond to a century.
The fleet simulator checks only fleets of up to 32 agents, since each check reads them all.

## The repair

If any stored speed is out of bounds, all start afresh when the ledger is loaded, and so do the costs that were measured by them. Resetting only the ruined ones would have left
them at 1 beside others at 1/60. The counts beside them are left alone, since coordinators compare those.

## The soak

A real pool of three coordinators, on 00f37c0, ran for 61 minutes with 12 stand-ins of 1 to 32 slots, one of them flaky. Sixty analysts took turns with tiny, `strict`, cancelled and 20,000-shard jobs.
It sealed 12,192 jobs, of which 1,215 were replayed and matched. No job stuck and no coordinator ended. Sampled every three minutes, the speeds were mostly between 0.4 and 3, and the highest that we saw was 10.

Memory did not level off. Each coordinator grew by about 33 KB a job, to 0.8 GiB. A heap profile put nearly all of it in the pages and votes that sealed jobs keep for rechecks.
Those have a bound, which an hour of such jobs does not reach, so we have not seen it hold. [Small sealed jobs now leave memory](sealed-jobs-in-memory.md).

## The losers' code

The step that ran away is in 9ee8d5f, and the bounded one is ee4188a. The changes are for correctness, and their effect on stretch was not measured apart.

# A study's waits

## The problem

A study is three rounds: even floods, extra floods, years. Each round submitted all scenarios' jobs one by one, and waited for the last before the next round began.

## Method

A small valley with nine scenarios on five terrains makes 19 jobs. It ran on a real pool with 600 stand-in agents whose shards take 1 s (speed and cost both
with sigma 0.5), so the kernel's own time does not count. The old and the new client ran alternately on one pool, five times each, on a busy 32-core machine.

| Client | Whole study | The client's CPU |
|---|---|---|
| 0.2.0 | 14.6 to 18.0 s, median 15.0 | 4.0 to 5.4 s |
| Now | 9.6 to 10.3 s, median 9.9 | 0.5 to 0.7 s |

## What the waits were

1. **The barrier between rounds.** Each scenario now has its own goroutine. Scenarios on one terrain share one, chosen by their order and not by who came first, so labels do not depend on timing.
2. **Admitting the kernel.** This was the surprise. After the first change, each round still began up to a second after the last had ended, and the client used as much CPU as before. It admitted the same
   2.5 MB kernel for each job, at 0.4 s each. `jobfile` now remembers the last admission.
3. **Submissions and reports, one at a time.** The first job goes alone, to upload the kernel. The rest go four at a time.

A scenario's next job is now submitted within the second in which its last was sealed.

## What is left

Each round needs the last one's outputs, and takes a slow shard run twice. Solving a ladder twice as fine in one round would save a round on an idle pool, but cost a local run a third more, and a study must have the same
contracts in both places. An analyst with a large pool can choose that: raise `flows.sizes` and set `flows.extra_sizes = 0`.

Locally two jobs run at once, so that one fills the cores that the other's last floods leave idle.

## The losers' code

Commit 3b59861 has all three waits, and e03e325 has the second and third alone.

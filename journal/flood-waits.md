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

Commit 3b59861 has all three waits, and e03e325 has the second and third alone.

## The checks' chain

Release 0.7.0 added checks, and each was another job in a chain. Muncie with a levee and a buy-out had 34 jobs. Of its 133 s on five cores, the last 75 were seven floods on halved cells, one after another.

| Chain | Was | Is |
|---|---|---|
| A levee's check | the ladder, extra floods, three halved floods, and seven steps to its topping | ten fixed floods at once, and two steps of five floods |
| The cells' check | halved cells, then whole ones | both at once |
| Observed floods | before all others | beside them; only the years wait, and their refusal comes first |
| The calm days | the extra floods, the yearly one, and up to five days in turn | the even floods, the yearly one, and all days at once |
| Reaches alone | after the years | beside them, if there are at most four |

So a study has three rounds of floods, which `TestAStudyHasThreeRoundsOfFloods` counts on a made-up clock. These have more: a sub-grid's two rounds of pilots, a precision's rounds, trial years, deeper marks, a tide that hides a calm day's flow, and more than four reaches.

The shorter chain costs CPU time: Muncie solves 30 floods on halved cells where it solved 23. By itself it gained next to nothing on five busy cores, at 126 s. Solving a ladder twice as fine in one round would save the second round, but cost a third more. An analyst with a large pool can choose that: raise `flows.sizes` and set `flows.extra_sizes = 0`.

Locally two jobs ran at once, so two slow shards could idle every other core. Jobs now share the cores shard by shard, and the rarest floods start first.

## The slow shards

Halved cells cost eight times as much, but two of five such floods took 20 s where the others took 2. Their cells were not the cause. A steady flood that has just topped a bank trickles into the land behind it, and runs on for up to 96 hours in place of 12, stepping its whole river.

So for a time a flood skipped ahead while level water rose steadily. That [moved floods that are cut, and was removed](bugs/skip-moves-a-cut-flood.md); the rest of this section is its record. These are twelve such floods at Muncie, against the same with no skip.

| A skip raises | Steps | Worst depth at a building | Worst loss |
|---|---|---|---|
| nothing | 1,659,000 | | |
| each cell by its own rise, for up to 1.5 hours (557eec68's parent) | 1,083,000 | 7 cm | 0.14% |
| the same for 3 hours, and on less evidence | 792,000 | 15 cm | 0.68% |
| each level pool as a whole (557eec68) | 553,000 | 9 cm | 0.35% |
| **that, with the clock kept by the water, and time to fall back** | 577,000 | 4 cm | 0.35% |

In the last row, ten floods agree to a millimetre, which is the rounding of a kept level. The other two are still filling at their ends. Uneven rises set a pool rocking, which then hid its next rise. Keeping the clock by the hours skipped left a spreading polder 2% short, as the first test of it showed. No flood with a breach or a culvert skips, and none does in its first 12 hours, which are now about half of the steps.

Muncie hid [a fault](bugs/skip-wets-dry-hollows.md) of that last row, so a skip is now undone unless its pools go on rising. On eleven other floods there, that takes 480,000 steps in place of 422,000, where no skip takes 840,000. The three that are cut at 96 hours differ by up to 12 mm in a cell, and the others by under 1 mm. The times below are from before that.

On 32 cores the demo takes 40 s, against 99 s for release 0.7.0 by turns. That includes the step in assembly, and a replay of all jobs at once.

With the skip, that Muncie took 50 s and 240 CPU-seconds on five cores, where it had taken 133 and 367. On a new pool of four agents, which runs each shard three times, it took 275 and 266 s. That is bound by the agents' CPU time. The machine's load was 50 to 80 on 32 cores, and the servers shared those five.

### Floods that are cut while they fill

A skip lifts only the pools that rise steadily, and the clock goes by all the water that it adds. So other water falls behind. The table has 47 made-up floods that are still filling at 96 hours, on their own cells and on sub-grids. Each is compared with the same flood with no skip, and with its stated error, which is what 12 more hours add, plus 2 mm.

| Rule | Share of the steps | Median, mm | Worst, mm | Worst ÷ the stated error |
|---|---|---|---|---|
| As it was | 0.29 | 1.9 | 21 | 1.33 |
| The clock may also run ahead | 0.29 | 1.7 | 23 | 0.89 |
| Lifted pools must hold 98% of the new water, and not 90% | 0.29 | 1.5 | 27 | 1.16 |
| Their rise may change by 5%, and not 25% | 0.30 | 2.2 | 122 | 10.1 |
| **All three** | 0.32 | 0.7 | 22 | 0.67 |

Taking no pool to be slowing was as exact, but a polder that meets its river then took over half of the steps. Solving a cut flood again with no skip would be exact, but those are a study's longest shards.

This is no proof. `-cut-floods 240` gives `TestACutFloodIsWithinItsStatedError` 480 floods, of which about a third are cut. Three have a cell outside the stated error, and those [differ by 4, 9 and 18 mm](bugs/skip-moves-a-cut-flood.md).

## The forecast

One count of a study's floods, each weighed by its cells, serves `estimate` and the time left. `estimate` said 281 s for the first of those two runs. For the second it said 462 s, having timed its floods at a worse moment.

Only the command knows of the jobs to come, so it tells the leader its time left, which the leader keeps in memory. An entry in the log every two seconds would buy nothing but a few seconds after a fail-over.

In the second run, the time that `status` showed was within 30% of the truth from half-way on, but for the last 15 s. In the first half it was up to 3.7 times too long. The rarest floods start first, and the count takes them to cost what the others do. A set's share that is done still goes by its jobs and shards, and not by its work.

## Why the demo doubled

The demo took 40 s on 32 cores, then 63, then 87, though its floods had grown far less. Its CPU time varied by 210 s between runs with one hash. We suspected third votes, panels and the second engine's sample. A log of every run on every agent showed none of those, on six cores. It showed two other things.

**One flood had passed ten seconds.** An agent runs a shard in the plain form, and after ten seconds [starts it again](checkpoints.md#which-shards) in the resumable one. The pool warns agents only if a job's *mean* shard is long. The rarest flood on halved cells took 13 s on a busy machine, and its job's mean was 5. So each of its voters threw away ten seconds and compiled again. The pool took those runs for late and drew more machines, which did the same. That shard started 14 times for its three votes.

**Each agent compiled one kernel for several jobs.** The first jobs come together, so each missed the cache of code. The plain form takes 3.0 s, and the resumable one 4.7.

These are seconds of one run of each commit, on six cores and six agents of a crowded machine. Each sealed shard has three votes. The replay's shards are the measure of a job's work. They ran about a third slower in the second run, partly for the machine's load: side by side, the longest took 10.5 and 14.0 s of CPU time.

| Job | Shards | Replay at 10cf1ae6: all, longest | At 899f21c9 | The pool's runs at 10cf1ae6: count, time | At 899f21c9 |
|---|---|---|---|---|---|
| `split` | 5 | 23, 11.1 | 28, 15.8 | 22, 108 | 28, 240 |
| `past_fit1` | 8 | 13, 2.9 | 18, 4.1 | 27, 59 | 26, 78 |
| `flows` | 13 | 5, 2.0 | 8, 2.8 | 40, 23 | 39, 36 |
| `extra` | 18 | 6, 1.1 | 8, 1.5 | 58, 22 | 57, 34 |
| `maps` | 7 | 4, 1.3 | 4, 1.3 | 22, 16 | 24, 27 |
| `unsplit` | 5 | 3, 1.2 | 4, 1.8 | 17, 14 | 15, 16 |
| `record`, `years` | 21 | under 1 | under 1 | 64, 2 | 63, 2 |

On 32 cores that one flood is the critical path. It runs three times in a row: a first vote, its confirmers, and the replay. Call its time T, and allow 8 s to start, compile and export. With a restart before each vote, the demo takes 8 + 2 × (10 + 4.7 + T) + T, which is 76 s for a T of 13. Without, it takes 10 + 3 T, or 49 s. Those are sums, and no measurement. Removing the skip has since given that flood 6% more steps.

By turns on 32 cores, 6dc17d42 took 78, 134 and 108 s, and 0.7.0 took 98, 141 and 151. The host was crowded in the last two turns.

**The mends below are built and tested, but are not in the release.** Speed waits while a known wrong answer has a fix left to try, and [a swift river's bridge](bugs/swift-river-passes-a-bridge-too-easily.md) has one. Commit 2a6e5b2c has them all, and the next one takes them out, so revert that to have them back.

| Option | Verdict |
|---|---|
| Start again after 30 s | Not built. It only moves the loss to other studies, and trebles it. |
| Let the plain run go on while the other form compiles | Not built. It saves shards of up to 15 s, and the time-out would have to change during a run. |
| Warn agents once any answer has taken ten seconds | Not built. The first vote would still start again. |
| Start every unknown job in the resumable form | Not built. Every new kernel would wait 60% longer for its code, and code that mostly calls loses up to 9%. |
| **Start a study's jobs of up to 500 shards in the resumable form, and keep to it** | Chosen. Floods differ twentyfold, and lose at most 4% in that form. A study with only short floods waits 1.7 s longer for each agent's first shard. |

With the other change, an agent compiles a kernel once for all the jobs that wait for it. These are single runs in turn on the same six cores, where the CPU time bounds the demo. The machine was busiest during the first. Another run of that code took 113 s and 624 CPU-seconds, and another of the last took 79 and 408.

| Code | Seconds | CPU-seconds | Seconds of runs that were thrown away |
|---|---|---|---|
| 899f21c9 | 110 | 570 | 127 |
| With only the resumable start | 84 | 431 | 23 |
| With only one compilation | 94 | 478 | 112 |
| With both | 74 | 384 | 32 |

All four gave one hash, and their floods still skipped ahead. Any other job with a short mean and a few long shards still loses ten seconds at each voter of those.

## The check of a study in full mode

`flood verify` begins with the jobs of fewest shards, and its forecast took their pace for that of all the rest. In full mode those include the jobs that price the years, each of which solves all of its floods again to get their files. For the made-up town with 400 years and four scenarios, the forecast was 74 s with 23 s to go.

The forecast now goes by each job's own shards, and says "or more" while any job has not begun. A first form let jobs with the same kernel and arguments speak for each other. One scenario's levees failed far less often than the baseline's, so that was up to 1.9 times too long. The price of today's rule is that a study with many scenarios shows only a low floor until its last job begins.

In commit 2a6e5b2c, which is held back as above, a job that reads kept files comes after its sources, and takes the files that their own check has made. They wait in 256 MiB of memory and 8 GiB of the temporary folder. A reader still checks each against its contract, and makes any that is missing, as in a sample. That town took 71 s and 403 CPU-seconds on six cores, and there takes 30 and 162. A second pair of runs, beside other work, took 130 and 70 s. A first form also handed over the file of a shard whose outputs were refused, and so accused a reader that had rightly seen it empty.

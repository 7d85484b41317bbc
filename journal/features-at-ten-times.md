# The new features in pairs, and at ten times their size

Each feature of 0.6.0 was tested alone, and at the size of its example. So we ran them together, and made each ten times larger in the dimension that it adds. No figure was wrong, and no cost grew clearly faster than its own input. One cost grew as the product of two inputs, and is mended.

## Method

These are real processes on three cores of a shared machine. Each figure is one run, often beside another, so a difference of a third means nothing. The floods are those of the first town of `flood init --region`, which cost little. The pool had three coordinators, a gateway and seven agents on the same cores.

## Without a pool

| Dimension | Sizes | CPU-seconds | Peak MB |
|---|---|---|---|
| Storms with series | 300, 3,000 | 2.2, 19 | 150, 210 |
| Storms with grids of depths | 2,000, 20,000 | 7.5, 58 | 150, 460 |
| Storms with grids of levels | 200, 2,000 | 2.0, 8.7 | 120, 150 |
| Towns with a correlation | 10, 100 | 10, 69 | 220, 630 |
| Towns with a catalogue | 10, 100 | 3.9, 32 | 160, 370 |
| Towns with loss tables | 3, 30 | 17, 137 | 270, 1,600 |
| Buildings with tables, insurance and correlated damage | 10,000, 100,000 | 2.0, 13 | 210, 370 |
| The same in full mode | 10,000, 100,000 | 4.2, 16 | 220, 400 |
| Buildings under 300 storms with series | 10,000, 100,000 | 0.7, 5.3 | 150, 330 |
| Buildings under 200 grids | 10,000, 100,000 | 6.1, 31 | 190, 620 |
| Groups in the tables | 190, 1,900 | 1.9, 5.9 | 220, 300 |
| Scenarios with costs | 5, 50 | 2.7, 23 | 270, 1,060 |
| Years in full mode | 128, 1,280 | 2.5, 14 | 190, 200 |
| The same years priced again | 128, 1,280 | 0.4, 0.6 | 170, 170 |
| Rows of a table, each with a kept file | 2,000, 20,000 | 1.7, 7.6 | 100, 110 |
| Variants of a sweep | 50, 500 | 6.5, 64 | 120, 120 |

Studies with the same water reused each other's floods, and a region's towns were copies of one. So the rows for towns, buildings and scenarios measure little solving. Those with grids are after the mend below.

## On a pool

The servers' time is that of all four together. None passed 512 MB.

| Command | Sizes | Its CPU-seconds | Its peak MB | The servers' CPU-seconds |
|---|---|---|---|---|
| `flood run`, storms | 300, 3,000 | 0.3, 0.7 | 110, 170 | 2.4, 14 |
| `flood run`, buildings | 10,000, 100,000 | 0.8, 2.3 | 190, 320 | 0.8, 5.3 |
| `flood run`, scenarios | 5, 50 | 1.2, 8.0 | 260, 980 | 3.4, 27 |
| `flood run`, towns with a catalogue | 10, 100 | 2.8, over 18 | 130, over 200 | 5.1, over 35 |
| `submit --wait`, rows | 2,000, 20,000 | 0.2, 0.2 | 80, 80 | 8.7, 14 |
| `outputs --files` | 2,000, 20,000 | 0.2, 2.8 | 60, 70 | 0.1, 0.8 |
| `sweep submit` | 50, 500 | 0.4, 1.0 | 80, 80 | 0.8, 4.4 |
| `sweep table` | 50, 500 | 0.1, 0.7 | 60, 70 | 0.4, 2.4 |
| `job pause`, `resume` or `delete` of a set | 50, 500 | under 0.05 | 60, 60 | up to 0.1, 0.2 |

We stopped the 100 towns after a minute, where 10 had taken 9 s. Nearly all the time of `outputs --files` is the system's. The sweeps ran beside another job, whose work is in the servers' time.

The API was timed as the mean of five requests, each on a new connection. The web page's requests are among these, but no browser was timed.

| Request | Sizes | Milliseconds |
|---|---|---|
| One kept file, or its digest | 2,000, 20,000 files | 12, 6 |
| All digests | the same | 14, 22 |
| All files | the same | 24, 91 |
| A set | 50, 500 jobs | 51, 134 |
| The list of sets | the same | 32, 18 |
| A study's report | 5, 50 scenarios | 21, 44 |

## What was mended

A storm's grid is read by the code for flood maps, of which a study has at most 64. A catalogue has up to 50,000, and two things that never change were worked out for each. Commit 8f8d0231 keeps both, and its parent has the code that it replaced.

| Done for each grid | Study | CPU-seconds before | After |
|---|---|---|---|
| The check for holes read the whole terrain, to turn levels into depths. | 200 small grids of levels, over an ASCII terrain of a million cells | 43, 53 | 6.7, 2.0 |
| The list of EPSG codes was unpacked and searched. | 2,000 grids of depths, with no terrain | 21, 25 | 7.3, 7.5 |

The second study gains only from the second change. In the first, the terrain was 28 of the 30 seconds that loading took in a profile.

We first thought of reading the terrain only if water surrounds enough dry buildings. But some models give a level in every cell, so that would not have spared theirs.

## What was left

**A region's loss tables** take about 4.5 CPU-seconds and 50 MB for each town, since every table reads each town's part of a million joined years. We tried skipping the mildest years of a town, as far as they wet no building. Three towns went from 17.5 to 15.7 CPU-seconds, which is within the noise, so it was not kept. Reading each year once for all the tables should gain more.

**Each job's folder has its own copy of the kernel**, of 3.2 MB. That is most of the 2.3 GB that the results of 100 towns take. One shared copy would leave a job's folder incomplete.

## The pairs

| Features | Checked against | Result |
|---|---|---|
| Scenarios that raise, revalue, remove and replace buildings, with tables, insurance and correlated damage. Each ran in fast mode, in full mode, on maps and on both kinds of catalogue. | a study of each scenario's buildings alone | the same averages, return periods and summaries |
| The same studies' tables and benefits | sums of the rows, and an annuity by hand | equal |
| A `precision` and breaches, with scenarios of another fragility, a pump and a culvert | a study of each alone, for as many years | the same averages, return periods and reaches' losses |
| That study's baseline | 8,192 weighted years with another seed | $53,516 ± 412 against $53,501 ± 41 |
| Its draft | the whole study | within the draft's error in all five scenarios |
| That study priced again for other buildings | `--afresh` | the same `results.json` |
| A region with breaches, in which one town lacks some scenarios | the towns' figures added by hand | equal |
| `paired` with a `pricing_group` and tables, sealed later, in six kinds of study. Three had a wall and a pump. | a local run, and `verify` in two parts | the same files and hashes |

The bound on a shard's kept floods held on grids of 24 cells, with 64 reaches, on a sub-grid, and with 1,024 years in one shard. No file took over 2% of its bound.

# Solving a flood once, and pricing it many times

## The problem

Every job that solved a flood had the buildings' places in its input, and full mode's years had their values too. So one more dollar on one house solved every year again, a scenario that only raised floors cost as much as the baseline, and volunteers saw the whole inventory. The code that did so is the parent of e273355d.

The aim was that new values cost at most 2% of the first run on `basin.Large()`, which has a million cells and 100,000 buildings.

## What is kept

These are bytes for the 100-year flood. The test that measures them is in b0f37519, and a03b18ef removes it.

| Format | Large town, 24,085 wet cells | Muncie, 2,350 | Small town, 549 |
|---|---|---|---|
| A grid of 32-bit depths, under Zstandard | 85,790 | 9,229 | 2,068 |
| The maps' 16-bit codes, under Zstandard | 28,480 | 4,731 | 1,045 |
| Runs of wet cells, each depth guessed from three neighbours | 12,207 | 3,526 | 735 |
| **The same with levels** | 7,047 | 1,628 | 533 |

A depth is as rough as the ground, and a level is smooth. Levels also need no terrain to read, since a building knows its own bed. On a sub-grid the slopes do need it, so they are kept too. The large town's 1,024 years have 2,129 floods, and take 16.7 MB with their later water and their breaches' cells.

Levels are rounded to 1/1024 m. That moved the average loss by 0.003% at Muncie, 0.001% in the small town and 0.0004% in the large one. We expected it to be harmless everywhere, and a test showed otherwise. A house under 3.16 mm was rounded to below the 3.05 mm that count as wet, and its curve starts above zero, so one flood lost a fifth of its damage. A wet cell is now never rounded dry.

## Who reads it

Full mode's years are too many for the analyst's machine, so a second job prices them. For the few dozen floods before the years there were three ways. Only the last was built.

| Way | Why, or why not |
|---|---|
| A second job for each, which gives the depths at the buildings | It doubles the jobs, and gives 1.6 MB a flood in the large town, from a file of 6 kB. |
| Rows of a `concat` output | Its 64 MiB must hold the worst case. A terrain of 9 million cells would need a job, and a copy of the terrain, for each flood. |
| **Files that the study reads itself** | Fast mode then sends no building's place to any machine. The export must carry the files, or a sample could not be checked without solving all. |

A site's bytes simply have no buildings, so no later job can put one in a flood's contract by mistake. The kernel can still solve and price in one shard, since `flood jobs` promises one job that gives losses.

## What the split broke

- **The loss so far** came from a running job's sums. The study now prices the first files itself as they come, for a twentieth of one core. A pool hands those out as provisional.
- **A precision's rounds** end where the losses say, so other values gave other jobs. A round is now cut wherever one could have ended. That takes up to four pairs of jobs for a round, and a larger export.
- **`verify`** solved each year twice, once for each job. It now passes the files on (4668e762).
- **Later jobs rested on all earlier ones**, which would have drawn floods into the pricing's group. None rests on a job that reads buildings.

A job is found by its contract with the number of shards left out. On a pool that is a label, so the ledger needed no change, and a longer study extends the job. A study does not own a job that it takes from another. A twin in its own set would have counted against the quota twice.

## What it gains

These are CPU-seconds of the whole command, on three cores of a shared machine. The second run has another results folder, other values and floors, and 2% fewer buildings. For fast mode the town keeps only its river's draw.

| Study | First run | New values | Share |
|---|---|---|---|
| Full mode, 64 years, one file to a shard | 227 | 6.2 | 2.7% |
| Full mode, 1,024 years, one file to a shard | 2,365 | 43 and 50 | 1.8 and 2.1% |
| **Full mode, 256 years, up to 20 years to a shard** | 645 | 8.2 to 8.7 | 1.3% |
| Fast mode, 50,000 years, at first | 179 | 6.9 | 3.8% |
| With a first guess for the inverse projection, plain digits read without a pattern, and dry cells skipped (e3193456) | 191 | 5.4 to 5.6 | 2.9% |
| **With the admitted kernel kept, and fewer copies (605ef294)** | 186 | 4.6 to 4.8 | 2.5% |

**Fast mode misses the aim**, though it solves no flood. In the same folder it takes 2.3%. Pricing the years is 1%, reading the files 0.5%, and the rest is mostly writing 60 MB of results. Full mode misses it below about 100 years, for the same reasons.

On a pool of three agents, the 64 years took 330 s, and new values 11 s. Both gave the losses of the local runs.

In the profile, the projection took 1.4 s, the patterns 0.3 s, the dry cells 0.3 s and the admission 0.4 s.

The first run is no slower. Here is the commit before the split, and the split itself:

| Study | Before | After |
|---|---|---|
| Large town, full mode, 64 years | 260 | 249 |
| Large town, fast mode | 171 | 168 |
| Small town, 1,000 years, user time alone | 238 | 237 |
| Muncie, user time alone | 39 | 37 |

Later builds took 179 to 191 for the second row, with other changes to the solver and the sandbox in them. We did not find which of those, or the machine's load, made the difference.

## What is left

The check of a levee chooses its three floods by their losses, so new values can choose others, and all are then solved again. A shorter study cannot take a longer one's floods, since their sums are not kept shard by shard.

# The new features of 0.8.0, timed

## Method

Each feature ran through the command line, the API and Python, on made-up inputs that nobody had tuned on. These are single runs on six cores of a crowded machine, with the pool on the same cores, so a factor of two means little. The code was of just before the solver's skip was removed. It had two trial changes to [how agents start a study](flood-waits.md#why-the-demo-doubled), which bear only on a study's jobs on a pool.

## Seconds

| Feature | Size | Command line | API | Python |
|---|---|---|---|---|
| Submit a sweep | 100 variants | 1.0 | 0.02 | 0.6 |
| | 1,000 | 0.7 | 0.07 | 0.4 |
| | 10,000 | 0.9 | 0.5 | 0.8 |
| A sealed sweep's table | 100 | 0.3 | 0.01 | 0.2 |
| | 1,000 | 1.7 | 0.07 | 1.5 |
| | 10,000 | 11.9 | 0.7 | 7.9 |
| Seal a sweep of empty shards in Go, on four agents | 100 | 12 | | |
| | 1,000 | 72 | | |
| Run that sweep on this machine | 100 | 8.5 | | |
| | 1,000 | 63 | | |
| Reprice a study on this machine | 682 buildings | 1.4 | | |
| | 6,820 | 2.6 | | |
| Reprice it on six agents | 6,820 | 3.8 | | |
| Add measures with costs, on this machine | 5, for 682 buildings | 2.5 | | |
| | 5, for 6,820 | 8.6 | | |
| | 50, for 682 | 15 | | |
| | 50, for 6,820 | 34 | | |
| Add them on six agents | 5, for 6,820 | 11 | | |
| Run such a study again, unchanged, on this machine | 5, for 682 | | | 1.6 |
| | 50, for 6,820 | | | 13 |
| Read its tables, with 15,783 rows of damage | 6,820 | | | 0.13 |
| Fetch its report | 6,820 | | 0.02 | |
| Fetch kept files | 1,000 of 1 KiB | 0.15 | 0.02 | 0.15 |
| | 10,000 of 1 KiB | 1.5 | 0.05 | 1.8 |
| | 50 of 4 MB | 0.7 | 0.6 | 1.2 |
| Seal a job that reads them, on four agents | 1,000 of 1 KiB | | | 1.4 |
| | 10,000 of 1 KiB | | | 8.6 |
| List an office's machines | 500 | 0.03 | 0.03 | 0.03 |
| | 5,000 | 0.21 | 0.29 | 0.10 |
| Set an office's terms | 5,000 | 0.04 | 0.5 | 0.5 |

The study's first run took 27 s on this machine, and 60 s on six agents. The sweep of 10,000 had a small kernel in C, and 50 stand-ins. The second and third change of an office's terms came straight after another.

## How the answers were checked

- The sweeps of up to 1,000 had a known total in every row. In that of 10,000, all three tables had the values and hashes of a run on this machine.
- Every kept file was the same by all three ways, and the start of about a hundred was worked out apart. The job that read them gave the right count.
- Each buy-out, by a polygon or a list, saved what the baseline's table gives for the buildings that we chose apart, to a ten-millionth. Each benefit and ratio equalled the annuity's formula. The pool and this machine gave the same loss.
- Ten copies of each building, moved by up to three feet, lost 9.996 times as much. Each row of damage to a structure was its value times its percentage, and the rows added up to the categories' totals. No percentage was compared with its curve.
- An office listed as many machines as it had. Stand-ins do not report on terms, so nothing here shows that they were kept.

## The gaps

1. **`sweep run` loads each variant on one core, in every round.** That takes 62 ms for a kernel in Go, which is more than its shards. Commit 2a6e5b2c, which is [held back](flood-waits.md#why-the-demo-doubled), loads as many at once as there are cores, up to 32 MiB of kernels, and still runs each in turn on all. Without that bound, 32 small kernels took 2.4 GB on the interpreter, against 1.0 GB with it. Where no child can start it loads one, since 32 compilations in one process passed their limit on memory. The 1,000 variants take 16 s in place of 63. The example's 50 variants of 40 shards take 6.7 s in place of 13.2, twice by turns, with the same table. Running variants side by side was not built, since one costly variant would then have a single core.
2. **The command's table asks for each variant**, so it takes 16 times as long as the API's for 10,000. It needs their exact outputs, for any quantile and for `--name`. One request for many variants' outputs would mend it, but that is a new endpoint, and was not built.
3. **An agent starts a process for each variant**, which bounds a sweep of empty shards.

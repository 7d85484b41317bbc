# Against release 0.6.0

Release 0.7.0 only fixes bugs, and nothing in it was tuned. This entry says what those fixes together cost the main job.

Commits 49182aee (0.6.0) and 8c0151e6 ran in turn, three times each, on one quiet machine of 32 cores. The command was
`tidelab bench field --agents 20000 --shards 1000000 --faster 5 --jobs 3`, with seed 1. All 18 results equalled their replays. The fixes after 8c0151e6 were not timed.

Each cell has a job's stretch, and its runs a shard in brackets.

| Run | Release | First job | Second | Third | Mean of the last two | CPU-seconds of the whole run |
|---|---|---|---|---|---|---|
| 1 | 0.6.0 | 3.95 (2.91) | 2.79 (2.26) | 3.00 (2.28) | 2.90 | 3,653 |
| 2 | 0.7.0 | 3.99 (2.96) | 3.65 (2.96) | 3.13 (2.43) | 3.39 | 4,017 |
| 3 | 0.6.0 | 3.72 (2.97) | 2.91 (2.31) | 3.21 (2.41) | 3.06 | 3,698 |
| 4 | 0.7.0 | 3.67 (2.93) | 2.88 (2.34) | 3.48 (2.57) | 3.18 | 3,835 |
| 5 | 0.6.0 | 3.80 (2.94) | 3.10 (2.32) | 3.56 (2.84) | 3.33 | 3,600 |
| 6 | 0.7.0 | 5.55 (2.87) | 3.48 (2.76) | 2.82 (2.28) | 3.15 | 3,935 |

| Median | 0.6.0 | 0.7.0 | Outside 0.6.0's range |
|---|---|---|---|
| Stretch of the later jobs | 3.06 | 3.18, or 4% more | No |
| Stretch of the first job | 3.80 | 3.99, or 5% more | Yes, just |
| Runs a shard in the later jobs | 2.36 | 2.52, or 7% more | No |
| Wall time of the whole run | 205 s | 224 s, or 9% more | Yes |
| CPU time of the whole run | 3,653 s | 3,935 s, or 8% more | Yes |

So the fixes cost this job about 8% more processor time. Three runs cannot tell their cost in stretch from chance.
The first job of run 6 took 48 s from 99% to its seal, where the other first jobs took 8 to 16 s. The cause was not looked for.

# Stratified years, and their errors

Since changed: full mode has [weighted years](flood-weighted-years.md), and [each seed has its own order](bugs/seeds-share-their-years.md).

## The problem

With independent years, nearly all of the error of Muncie's average loss is which floods happened to be drawn. But a study must stay extendable, scenarios must share their draws, the ORD tables
must keep their meaning, and the stated error must be true.

## Options

| Way | For the average | Why not |
|---|---|---|
| One stratum for each of N years | 127 times fewer years, in a trial | changing N changes every year |
| Importance sampling on top | 205 times, in a trial | years get weights, which the tables and the exact sums of cents do not have; and more buildings are wet in a year |
| Independent batches of 1,000 | about 55 times, by estimate | each batch has the whole variance of its rarest stratum |
| A scrambled sequence in base 2 | | 10,000 years are five runs, and the short ones add error that is hard to measure |
| **The same in bases 5 and 2 by turns** | **143 to 149 times** | |
| Antithetic pairs of building draws on top | not built | by estimate 1.7 times better for the 200-year loss, but the rarest year would then decide the error, and one year cannot give an honest interval |

People ask for round numbers, and with these bases 5,000, 10,000 and 1,000,000 years are each one perfect run.

## The error

The standard deviation over √N would be twelve times too large. Coverage of the 95% interval at Muncie, over 600 to 800 seeds:

| Estimator | 2,000 years | 10,000 years |
|---|---|---|
| Average: second differences along the strata, first differences at the ends | 99.8% | 95.9% |
| **Average: second differences throughout** | 98.8% | 95.2% |
| 200-year loss: second differences of "above or not" | 89.1% | 91.2% |
| **200-year loss: how far the building draws shuffle the ranks nearby** | 96.0% | 95.7% |

The first estimator for a return period is unbiased, but only about twenty years in 10,000 are near enough to the line to inform it, so it is too often too small. The second uses every year within a wide window.
At 2,000 years the average's interval is still too wide: the levee's cliff lies in the two rarest strata, and looks like noise.

The 200-year loss needs 8.8 to 9.6 times fewer years from 5,000 years up, 8.2 at 2,000 and 6.5 at 1,000. What is left is the buildings' own draws, which no order of floods can remove.

## Precision

The rounds are whole jobs, each from year 0, and each goes to a number in 1, 2, 5, 10. Running only the new years would save at most the smaller rounds, which are seldom a fifth of the work, and
would need a result that is spread over several jobs.

## The range from the record

HEC-FDA refits a resampled record in each trial, and integrates the damage again. Doing that in the years' loop would have mixed the doubt about the river into the tables, and lost the stratification.
But a refit changes only how often each flood comes. So one small job follows 41 peaks through 2,000 refits, and the host reweights the ranked years with plain arithmetic. That serves both modes and every scenario,
and gives a difference its range too. On HEC-FDA's example it gives 16.0 to 25.1, where integrating each refit gives 16.0 to 25.2.

Bulletin 17B's limits for the flows ignore the error of the skew, and are narrower than the refits'. Analysts check against them, so the table of peaks has them, and the losses have the refits.

## The rounds and the range in full

In fast mode the errors come from the scatter between years with neighbouring peaks. That says nothing of a flood that no year met, such as one over a high levee. So fast mode also prices 500 *rare years*, which reach far into the tail.
Each that costs more than the worst simulated year adds to the error of the average, by its chance. A scenario's change is treated alike.
A return period's loss may lie where the curve leaps, as at a levee's top. Its error then takes in that leap.

With a `precision`, the study runs 10,000 years, or 256 in full mode, or 512 if they draw more than a peak. Then it runs further rounds, each of which is a job such as `baseline-years2048`. In full mode a round solves only its new years.
Fast mode rounds its years up to whole shards. Full mode rounds `years_per_shard` down to a power of two, of at most 128.

The rounds always go on until the average is precise enough. For the other figures they go on to at most twice as many years, since a difference of nearly nothing would take years without end.
The command, the report and `precision` in `results.json` name each figure that falls short. A scenario can so add years to the baseline.
If no year has a loss, and fast mode's rare years have one less than once in 50,000 years, the rounds end with a loss of 0.

For the range, several gauges are refitted independently, and the years are weighted towards each one's own refit. Each end then moves out by its 95% margins of sampling, from the records and from the years, so few years give a wider range.
The range leaves out the errors of the solver, the terrain and the buildings. If many refits bring larger floods than the fit ever does, the study solves eight of those too, each with its levees holding and with four draws of each reach failing, and prices them roughly. If no simulated year does damage, there is none. The limits of the peaks themselves follow Bulletin 17B for Log-Pearson III, and the refits for the GEV.

A building's draw has 65,536 equally likely values, so a normal one reaches 4.3 deviations.

## The losers' code

Commit 3b59861 has independent years, and e5c5d19 has both losing estimators of the error. The other ways to stratify were trials or estimates, and were never committed.

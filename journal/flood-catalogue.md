# How does a catalogue of storms become years?

## The problem

A year had one flood, and every flood had one shape. So the occurrence and aggregate curves were equal by construction, and a winter's river always met a hurricane's sea. Insurers hold their hazard as a list of storms, with rates or with years, and often as another model's grids.

## Solve a storm once, and price it each time

A catalogue's floods do not depend on the year, so the cost of solving goes with the storms. The jobs that solve them know no rate and no building. The study reads the depths at the buildings from their kept cells, and hands the pricing job only the wet buildings. A grid from another model enters at that same point, which is why one table can have both kinds.

The pricing job could have read the kept files itself, as full mode's does. But grids would then have needed a second path, and the study needs the cells anyway, for its maps.

## How often a storm with a rate comes

Take three storms that cost 100,000, 300,000 and 500,000, with rates of 0.5, 0.05 and 0.003. Their average loss is 66,500 a year.

| Option | Standard error with 100,000 years | Its fault |
|---|---|---|
| Draw each year's storms from a Poisson distribution | 320, by its formula | An analyst's sum by hand does not match. |
| No years: sum the rates for the occurrence curve, and convolve for the aggregate | none | There is no table of years, and a region's towns cannot be added. |
| **A storm comes its rate times the years, rounded by a draw, each time in a random year** | 0, and 66,500 to seven digits | A longer study does not begin with a shorter one's years. |

Given its total, a Poisson process puts each occurrence in a uniformly random year. So the third leaves a year's storms as good as Poisson, and takes away only the noise of the totals. Each storm's draws follow its name, so adding a storm, or sorting the table, moves no other.

The usual error, the years' deviation over the root of their number, would now be far too wide. The error is instead summed by storm, from the rounding and from the draws of damage. Each storm is priced 16 more times outside the years, so that one which no year meets still adds to it. On 60 made-up storms and 400 seeds, the 95% intervals held in 95.5% of the seeds for the average, and in 95.7% for a difference.

A table of years is itself a sample, so its error is that of its length. Going through it again draws only the damage afresh, and must not seem to shrink that.

## Against a gauge

Muncie's distribution of peaks was cut into 61 storms that each rise for 6 hours and hold for 18, with their bands' chances as rates.

| | Catalogue | Fast mode |
|---|---|---|
| Average annual loss | $3,331,788 | $3,364,274 |
| 100-year loss of one flood | $30,428,518 | $30,372,185 |

## Wrong guesses

**That four strengths of a levee would leave no error worth stating.** A storm is solved at four stratified strengths of each reach. Renaming the example's storms draws others, and over eight names its average had a deviation of $635, against a stated error of $72. The error now counts the scatter of those four. It takes them as independent, and so errs on the wide side: it was $355 to $1,287, and $1,002 on average.

**That only the average needed that error.** Over 24 names, the example's 500-year loss had a deviation of $58,500. Each way below reprices the occurrences, by central curves, as if a storm had only some of its strengths, and ranks the years 16 times over.

| The strengths are taken | Mean stated error | The 95% interval holds the mean of all 24 |
|---|---|---|
| as exact | $20,000 | 7 times |
| in pairs of neighbours, of which a half-sample keeps one | $83,100 | 20 times |
| **as independent, one at a time** | $204,000 | 24 times |

A return period often falls within one storm, so the pairs rest on one or two differences, and those are sometimes small by chance. The third is up to 4.4 times too wide (at 200 years), but held at every period.

**That a region's towns draw their strengths apart.** The strengths follow the storm's name alone, so that a new seed solves nothing. Two like towns therefore have twice one town's error, and it was given as 1.41 times. The towns' effects are now added before their scatter is taken.

**That a sub-grid would do without a gauge.** Its pilots ran on floods of an empty distribution, tuned the roughness to them, and reported an error of 100%. A catalogue's sub-grid is now untuned, and its report says that the error is not known.

**That the seven maps of depth would give a sub-grid's finer cells their chances.** Most of a catalogue's floods are commoner than the 10-year one, and the sum of the cells' chances came out 30% low. Fourteen more depths are now found for that.

## Maps

A cell's 100-year depth needs its depths in order, over all storms, and thousands of floods do not fit in memory unpacked. The study finds the 16 bits of each answer four at a time, from a histogram of those bits. That takes five passes over the packed floods, and is exact to a millimetre.

## The size of a job

Every shard reads all of its job's series, and every job costs the study a copy of the kernel. These are single runs on two cores, of 20,000 storms on 144 cells:

| Storms in a job | Jobs that solve | CPU-seconds | Memory |
|---|---|---|---|
| 256 | 79 | 70 | 1,684 MB |
| **256 at first, and then up to 2,048** | 13 | 120 | 715 MB |

The second costs 2.5 ms more for each storm, which no real flood would notice. The first would pass an analyst's limit of jobs with 50,000 storms and five scenarios.

With 200 ASCII grids of a million cells and 100,000 buildings, `flood check` took 96 s and `flood run` 127 s and 1.2 GB. Grids are read one after another, and that is what to speed up next.

## The losers' code

Commit b7c2a5cd has the wrong guesses, and f6dc4057 mends all but those on return periods and regions. Commit d0f6810c has the pairs of neighbours, which 4582e57a replaces. The first two have jobs of 256 storms, which b79936ae replaces. Plain Poisson years and the convolution were never written.

# Weighted years

## The problem

Full mode pays for every year with a flood, and its years had equal weights. On the small town of `flood init --basin`, 1,000 years left the average loss in doubt by a standard error of about 15%, because a few years with a rare sea decide it.
A separate job of rare years then existed only to say how wrong the others might be. The range from the records was too narrow for the same reason: no year lay where other fits put their weight.

## What was built

- One of a year's peaks draws its chance p of being passed with a density that goes as (p + 10⁻⁵)^−0.75. The year's weight is nature's density over that of the whole mixture. Nothing looks at a building or a flood.
- Every draw is a coordinate of a scrambled Sobol point, in 16 replicates. The first coordinate is also stratified across the replicates.
- Every flood of a year counts by its chance, in the maps, the chances and the exceedance curve too. Before, only the average did so, and the rest used the one flood that the year's own strengths gave.
- A weighted amount is rounded up or down at random, by one draw for the year, so the sums stay exact integers and have no bias.
- A `precision` goes on from its last round, and covers the 100-year loss and the differences.

## Against 0.5.0

These are of the small town with its one scenario, computed locally on four cores of a busy machine, over eight seeds each. The two programs did not run by turns, and the solver has also changed a little since 0.5.0.
A scatter is the deviation of the baseline's figure between the seeds, and is itself good only to about a quarter.

| | 0.5.0 | Each peak tilted equally often | **The leading peak in half of the years** |
|---|---|---|---|
| Years | 1,000 | 512 | 768 |
| CPU-seconds | 236 (228 to 252) | 169 (160 to 176) | 219 (185 to 273) |
| Mean of the average loss | $104,100 ± 5,000 | $97,200 ± 800 | $96,500 ± 500 |
| Its stated standard error | 17.6% | 2.9% | 2.1% |
| Scatter of the average | 13.6% | 2.3% | 1.5% |
| Scatter of the 100-year loss | 20.4% | 3.9% | 3.3% |
| Scatter of the median building that has a loss | 136% | 15.7% | 14.8% |
| Scatter of the 10-year map, as the root of a mean square | 2.3 cm | 2.8 cm | 1.9 cm |
| Its median cell; the cell at 90% | 1.5; 3.3 cm | 2.8; 3.5 cm | 1.8; 2.2 cm |

The worst building has a loss in one seed of the eight, with either program. The 10-year map is where weights gain least. Cells that follow the sea gain, but those that follow the river had been stratified already, and its median cell is a little worse.
That is why the leading peak got half of the years; commit 0b3cb7b3 has the equal shares. On the formula below, that also took a fifth to a third off the average's variance.

With `precision = 0.02` and one seed, the baseline's average was within ±2% after 3,072 years and 716 CPU-seconds. By its stated error, 0.5.0 takes about 300,000 years and 28,000 CPU-seconds, which is 39 times as long.
The whole study took 4,096 years and about 1,310 CPU-seconds. It reached ±1.2% for the average and ±1.3% for the difference, and said that the 100-year loss had only ±3.3%. The large town was not measured.

A flood whose rain all soaks in is no longer solved a second time without it. That gave the same bits in 7% less time, in one run of 32 years.

## What each part gains

The first real run had 1,024 years on the small town. Its weighted years, taken as independent, have a standard error of 3.7%, and its replicates one of 2.0%. So weights alone gain about 16 times in variance over the 15% of stratified years, and Sobol's points 3.4 times more.

The other choices were tried on a formula that resembles that town, with 2,048 years and 150 seeds. Differences under a tenth are noise.

| Change | Error of the average | As stated |
|---|---|---|
| Independent weighted years | 4.07% | |
| Sobol's points, with a power of −0.8 | 1.93% | 2.12% |
| **A power of −0.75** | 1.84% | 2.01% |
| A power of −0.7 | 1.92% | 2.00% |
| A power of −0.8, and 10⁻⁴ for 10⁻⁵ | 1.81% | 1.98% |
| Roughness on the second or third coordinate, in place of the fourth | 1.94 to 2.18% | 2.12 to 2.29% |
| No mixture: every peak is tilted a little, given those before it | 1.76 to 2.44% | 1.91 to 2.73% |

I expected the order of the coordinates to matter, and a smooth design with no mixture to win clearly. Neither did. The floor of 10⁻⁵ costs little, and meets a 100,000-year flood four times as often as 10⁻⁴, which is what lets the rare job go.

The error falls as about years^−0.65. So 8 replicates would have 1.23 times less variance than 16, and Student's t for them takes exactly that back. Sixteen give the steadier error, which matters to a rule for stopping.

## An error that holds

The stand-ins of `TestTheErrorsOfWeightedYearsHold` use the product's draws, its conditioning on breaches, its estimates and its rule for stopping, with formulas for floods. The table has the figure that held least often, over 400 to 600 seeds.

| The replicates' variance, and | 200 years | 1,000 years |
|---|---|---|
| a sixth of the square of the largest year | 82% | 91% |
| half of it | 84% | 92% |
| all of it | 85% | 93% |
| **twice the square of a typical costly year, with only half of the years drawn apart** | 94% | 94% |

The failures were all of one kind: a figure that two or three years carry, such as the difference that a slightly higher levee makes. Too few of those years give both a low figure and a low scatter. The typical year is Σv³ ÷ Σv², and the two comes from Edgeworth's expansion.
That estimator was chosen on these same stand-ins. Two of the ten, and the real estuary, came afterwards. The last row also has a second change, and I did not measure the two apart. As it stands, over 400 seeds on all ten, the worst figure holds 93% with 200 years and 94% otherwise.

On that estuary, with solved floods, 200 seeds and 256 years, the five figures held 96.5 to 100% of the time, and the average's bias was −0.03 ± 0.2%.

The price is intervals that are too wide more often than too narrow: on average they hold 98% of the time. A return period's loss states the further side of Woodruff's interval, since a curve may jump on one side only.

With one peak and nothing else, the replicates stated four times the true error, because each has a sixteenth of the strata. A `precision` would then have cost more than before. Such studies use the differences between neighbouring years, as fast mode does.

**Not tried.** If the replicates were blocks of one longer Sobol sequence, their mean should be far better than their scatter says. But then a replicate depends on the number of years, and nothing proves the error.

## Sites that nobody tuned to

`TestTheErrorsHoldOnSitesWhoseFloodsAreSolved` runs real studies on five later sites, with 200 seeds each, against 131,072 years. Nothing was changed after it. The table has the figure that held least often, and the average's bias where a precision stopped.

| Site | 256 years | Where a precision stopped | Bias |
|---|---|---|---|
| Eight reaches | 97.5% | 97% | −0.11% |
| A rare breach | 94.5% | 96.5% | 0.12% |
| Three peaks | 97.5% | 96% | 0.16% |
| A correlation of 0.93 | 98.5% | 97% | −0.11% |
| Nearly always dry | 90% | 99% | 0.18% |

## With floods that share their first hours

Over eight seeds by turns, 1,024 years took 216 CPU-seconds, and 0.5.0's 1,000 took 201. The scatters were 1.8% against 13.6% for the average, 3.0% against 20.4% for the 100-year loss, and 8.7% against 136% for the median building.
The 10-year map's median cell had 1.39 cm against 1.48, which is about level at equal time.

With `precision = 0.02`, six seeds of the small town took 3,072 to 6,144 years, and 3,925 on average. The baseline alone took 565 CPU-seconds for 4,096, which makes about 540.
With its scenario, two seeds took 613 and 1,298. Five took 947 to 1,275 on a machine whose 32 threads were all busy.

The large town was stopped there after 8,140 CPU-seconds and 1,680 years, with one seed, at ±3.7%. So it misses two hours.

I then fitted a small network to each town's years, the large one on a sub-grid of 8, and tried other draws on those. None was built, since each needs all of the coverage measured again.

| Stated error with 2,048 years | Small | Large |
|---|---|---|
| As it is | 0.94% | 0.89% |
| Other shares of the years for each peak | 1.16 to 1.34% | 0.69% |
| Each replicate tilts only one peak, before allowing for fewer degrees of freedom | 0.76% | 0.70% |
| Ranges and strengths on other coordinates | 0.95% | 0.77% |

## Sums

| Way to weight exactly | Why not |
|---|---|
| Round each weighted loss to the nearest cent | A 100,000-year flood weighs 0.001, so a building that loses under 500 cents there loses nothing. Values in millions are allowed. |
| Integer weights times cents | It takes 19 bits from 63, and some currencies need them |
| **Round at random** | |

Chances count 4,096 units to a weight of 1. So two counters of depth share a word where three did, and that output is half as large again. A map's error needs counters for each replicate, and so has them for only 128 cells.
A chance is divided by the sum of the weights and not by the years, or the channel would be wet in 100.4% of them. That ratio has a bias of the order of the sum's variance, about 10⁻⁴ of itself. Losses are divided by the years.

## Precision

Each figure is held to a share of itself. A difference may be nothing, and a 100-year loss may lie at a cliff, so those may take at most twice the years of the average, and are named if that is not enough.
I first allowed four times, and the small town's 100-year loss then asked for 12,288 years where its average had taken 3,072. If twice would not do by the forecast, no years are spent on them. Holding a difference to a share of the baseline would always end, but would call a saving precise whose sign is unknown.

Rounds used to start from year 0. Going on instead saves a third to a half of the floods, and makes small steps cheap. Fast mode still starts again, since its years cost little and its one table of years is worth keeping.

## The range

See [the bug](bugs/correlated-peaks-narrow-the-range.md). With weighted years, raking made every range too narrow, and is gone.

## A region, and floods that are solved once

Neither is built. They would fit like this.

**A region's year.** Give the region one common normal score Z, and tilt that alone. Its weight is then a function of Z, and of no town. A town's leading score is √ρ·Z + √(1−ρ)·E, where E and all the town's other draws are untilted coordinates,
scrambled by a key from the town's name. Adding a town then solves only that one, and the replicates are the region's. Only `Copula.Draw` and `Source.Point` know where scores and weights come from, so a second kind of each is the whole change in the kernel.
The gain falls with ρ, and is none at 0, where no weight can serve towns that it does not know. A table of correlations needs a few common factors, mixed as the peaks are here.
The region's curve adds the towns' losses in `weighted_years`, which is why each year still picks one flood. That pick, the rounding and the buildings' draws need the town's key too.

**Solving and pricing apart.** A year's floods, their chances and its weight depend on no building. `Solved.count` takes just a flood, its chance and the year. So the first job can keep those three, and the second can price them.
Only the stopping of a `precision`, and the check of later losses, look at values.

## The draws and the breaches in full

With one peak, 28% of the years pass the 100-year flood, and one in 90 passes the 100,000-year flood. With several peaks, the leading one is drawn so in half of the years and another in the rest. The others follow it by a Gaussian copula.
Peaks that are strongly correlated are also drawn further apart in some years, which the range needs.

A study gives the losses and maps of every return period that at least ten of its years are drawn to pass, so 1,000 years reach the 10,000-year loss.
It knows nothing of a flood that is rarer than all of its years. The report says how rare that is: with 1,000 years, it is between the 300,000- and the 1,500,000-year flood.

If a year draws only a peak, the standard errors come from neighbouring years, as in fast mode, and not from the replicates. A years job has no `year_loss` in full mode, since a plain average of its years would be far too high. To add two studies with different seeds, add their years' losses and multiply their weights.

A year is first solved with every levee holding, which gives each reach's exact chance of failing. It is solved again for each reach that has any, on condition that this one fails and all with a smaller chance hold.
Every figure and map takes those floods by their chances. That has no bias, and a breach counts even if no year meets it.
Each of those floods is divided in the same way among any reaches that only it loads, such as an inner dike.
The difference is the loss that came through the levees, and each building's part goes to the reaches whose water came to it, which share it by their greatest flows. The buildings' averages add up to the whole, and none depends on another building.

The loss in `weighted_years` is that of one of the year's floods, which is picked by their chances. `results.json` has the average of those under `simulated`.

# Weighted years

## The problem

Full mode pays for every year with a flood, and its years had equal weights. On the small town of `flood init --basin`, 1,000 years left the average loss in doubt by a standard error of about 15%, because a few years with a rare sea decide it.
A separate job of rare years then existed only to say how wrong the others might be. The range from the records was too narrow for the same reason: no year lay where other fits put their weight.

## What was built

- One of a year's peaks, each in turn, draws its chance p of being passed with a density that goes as (p + 10⁻⁵)^−0.75. The year's weight is nature's density over that of the whole mixture. Nothing looks at a building or a flood.
- Every draw is a coordinate of a scrambled Sobol point, in 16 replicates. The first coordinate is also stratified across the replicates.
- Every flood of a year counts by its chance, in the maps, the chances and the exceedance curve too. Before, only the average did so, and the rest used the one flood that the year's own strengths gave.
- A weighted amount is rounded up or down at random, by one draw for the year, so the sums stay exact integers and have no bias.
- A `precision` goes on from its last round, and covers the 100-year loss and the differences.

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
That estimator was chosen on these same stand-ins. Two of the ten, and the real estuary, came afterwards. The last row also has a second change, and I did not measure the two apart.

The price is intervals that are too wide more often than too narrow: on average they hold 98% of the time. A return period's loss states the further side of Woodruff's interval, since a curve may jump on one side only.

With one peak and nothing else, the replicates stated four times the true error, because each has a sixteenth of the strata. A `precision` would then have cost more than before. Such studies use the differences between neighbouring years, as fast mode does.

## Sums

| Way to weight exactly | Why not |
|---|---|
| Round each weighted loss to the nearest cent | A 100,000-year flood weighs 0.001, so a building that loses under 500 cents there loses nothing. Values in millions are allowed. |
| Integer weights times cents | It takes 19 bits from 63, and some currencies need them |
| **Round at random** | |

Chances count 4,096 units to a weight of 1. So two counters of depth share a word where three did, and that output is half as large again. A map's error needs counters for each replicate, and so has them for only 128 cells.
A chance is divided by the sum of the weights and not by the years, or the channel would be wet in 100.4% of them. That ratio has a bias of the order of the sum's variance, about 10⁻⁴ of itself. Losses are divided by the years.

## Precision

Each figure is held to a share of itself. A difference may be nothing, and a 100-year loss may lie at a cliff, so those may take at most four times the years of the average, and are named if that is not enough.
If even four times would not do by the forecast, no years are spent on them. Holding a difference to a share of the baseline would always end, but would call a saving precise whose sign is unknown.

Rounds used to start from year 0. Going on instead saves a third to a half of the floods, and makes small steps cheap. Fast mode still starts again, since its years cost little and its one table of years is worth keeping.

## The range

See [the bug](bug-correlated-peaks-narrow-the-range.md). With weighted years, raking made every range too narrow, and is gone.

## A region, and floods that are solved once

Neither is built. They would fit like this.

**A region's year.** Give the region one common normal score Z, and tilt that alone. Its weight is then a function of Z, and of no town. A town's leading score is √ρ·Z + √(1−ρ)·E, where E and all the town's other draws are untilted coordinates,
scrambled by a key from the town's name. Adding a town then solves only that one, and the replicates are the region's. Only `Copula.Draw` and `Source.Point` know where scores and weights come from, so a second kind of each is the whole change in the kernel.
The gain falls with ρ, and is none at 0, where no weight can serve towns that it does not know. A table of correlations needs a few common factors, mixed as the peaks are here.
The region's curve adds the towns' losses in `weighted_years`, which is why each year still picks one flood. That pick, the rounding and the buildings' draws need the town's key too.

**Solving and pricing apart.** A year's floods, their chances and its weight depend on no building. `Solved.count` takes just a flood, its chance and the year. So the first job can keep those three, and the second can price them.
Only the stopping of a `precision`, and the check of later losses, look at values.

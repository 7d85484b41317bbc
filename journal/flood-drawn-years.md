# Years that each draw their own flood

Since changed: [the control variate](bugs/building-takes-others-luck.md) and [the skipping of years](bugs/skipped-years-do-damage.md) are gone, and [the maps have more marks](bugs/breach-depth-maps.md). The years now [have weights](flood-weighted-years.md).

## The problem

A flood depended on one number, so 48 solved floods answered any study. Once a year also draws the sea, the rain, the roughness and a levee's strength, each year needs a flood of its own, and floods are the
whole cost. Stratifying by the river's peak no longer removes most of the error: a rare sea or a breach in an ordinary year decides the average.

## The control variate

The tables need years of equal weight, which rules out solving the costly years more often. So the luck must be subtracted. Three things had to be chosen.

**What guesses a flood's loss.** A grid over three peaks and four ranges has thousands of floods. Multiquadrics through scattered floods need about 20 for each number drawn, and no tuning.

**What the guess is compared with.** A control needs a known mean. Quadrature over eight dimensions, or a job of cheap years, would each add an error that the stated one must then include. Instead each year
compares its guess with the mean of 128 others that keep its leading peak. That is zero on average by construction, its noise shows in the years' own scatter, and it leaves the leading peak to the stratification, which does that better.

**How a breach enters.** Each year is first solved with its levees holding. That was needed anyway for the loss that comes through a reach, and it gives the exact chance of each failure.

The figures are for the small estuary with a levee, over 100 seeds of 1,000 years: `go test ./models/flood -run ControlVariates -drawn-seeds 100`. Each row changes one thing. With so few seeds, differences under 15% are noise.

| Control | Times fewer years | The 95% interval held |
|---|---|---|
| **As built** | **29** | 97% |
| Without the term for whether a reach failed | 7.3 | 95% |
| With failures read off the guessed level, not the solved one | 28 | 97% |
| Interpolating the losses, not their roots | 23 | 96% |
| 10 floods for each number drawn | 22 | 94% |
| 40 floods | 32 | 93% |
| 16 other draws in place of 128 | 12 | 96% |

I expected wrongly guessed failures to be the largest residue. They are not, on this site, since a level is far smoother than a loss. The exact chance stays because it costs nothing.

On the large basin the gain is only 6.4 times, at 2,000 years and at 47,000, against 13 on the small one. My guess is that its long polder never fills, so that a failure's cost depends on when it comes, and the control
takes every failure to come at the median strength. A second failure for each control flood, at another strength, is the thing to try. I first took the low gain at 2,000 years for the rarest strata's, and expected it to rise with the years. It did not.

**What failed.** At first the whole control was subtracted. With a roughness of 0.039999 to 0.040001, the average of 100 years then moved by 2%, which is 1.6 standard errors: the interpolation wiggles along
a direction in which nothing changes. So I subtracted the share, from 0 to 1, that leaves the least variance, and the intervals held over 200 seeds. But that is unsafe where it matters most. In years that happen
to meet no breach, the control looks like noise, and is dropped just when it alone knows of the loss. Now the share is fitted only where years draw nothing but ranges, which have no rare events.

## Harmless years

`dry_below` asked the analyst for a number, was believed, and left the channel dry on the maps in the skipped years. Now reference floods show which years are harmless. One worst case is not enough, because roughness
raises a river but holds back the sea, so both ends are solved, with one period to spare. All peaks share one period, so that the same references can stand in for the skipped years on the maps. That skips fewer years than a limit for each peak would.

## Maps of depth

| Way | Why not |
|---|---|
| 32 even bins for each cell | 64 MB a shard at 250,000 cells, by arithmetic, and a bin of 10 cm where the range is 3 m |
| A second pass over the worst years | the 10-year map needs a tenth of all years in each cell, and not the same tenth |
| **Bins between each cell's depths in the reference floods** | |

Those depths lie where the cell's own distribution does, and most land has few. Three counters share a word, since sums of integers are exact. With one peak, the 100-year reference is itself a mark, so that map is exact.

Against every year's flood kept whole, on the small basin with 2,000 years:

| Map | Median error | Worst cell, with breached references at 25, 100 and 500 years | With one at each period from 25 up |
|---|---|---|---|
| 10-year | 0.5 cm | 1.2 cm | 1.2 cm |
| 100-year | 0.2 cm | 5.4 cm | 5.4 cm |
| 200-year | 0.6 cm | 25 cm | 5.8 cm |

Fast mode solves its seven maps outright, beside the ladder. That is 15% more floods, and no wait, since the years do not read them. Interpolating the ladder would have needed every rung's whole grid.

## Breaches and culverts

Lowering the levee's cells would make a breach as wide as a cell, whatever the analyst asked, and another width on each sub-grid. So a breach is a link between two cells, like a culvert. Taking the weir's
formula at each step cannot work: by arithmetic a step moves 0.38 of the head out of one cell and into the other, so any limiter against overshooting would bind in ordinary flow. A link therefore has inertia, like a face, and an implicit drag that makes its
steady flow the formula's. It reads the levels where the faces do, so the step drops out. It is within 1% of the weir on cells of 2 to 50 m.

## The range from several records

The old way reweights years by the rank of their loss, which assumes that the loss follows one peak. Reweighting each peak by itself would count a correlated peak twice. So a year's weight is the ratio of the whole joint density, copula included,
over groups of years that lie between the same marks. Where only the river matters, the two ways agree within 5%, and a test holds them to that.

## Shards, and the basin run

A shard's size enters the hashes, so it cannot follow the fleet. Five years in a row have one peak in each fifth of the distribution, which evens the shards' costs and spreads their start-up and their dense outputs. But a job waits for its longest shard,
so a large grid with few years has one year in each. The pool makes blocks of them as its fleet needs.

The simulator gave the basin's fleet a stretch of 2.13 cold and 2.11 warm, so the warm-up studies that the benchmark first had were deleted. The real run then took 2.13. The first large town, with cells of 20 m and a valley 4 km wide,
took 22 to 50 s a flood, and the town was made narrower to keep 200 floods a core within minutes. The study chose to solve its every cell.

## The maps in full

In fast mode, a map is the flood of its return period, solved by itself. In full mode, the study first solves *reference floods*, with return periods from 1.01 to 10,000 years, which show the range of each cell's depths.
It cuts that range into steps of at most 8 cm, each cell adds up the weights of the years in each step, and the maps are read off those sealed sums. So a map is within one step of the years' own depths.
If the sums show that a map lies above a cell's range, as it may where several breaches fill one polder, or below it, the years run again with a wider range.
Where so many steps would not fit a job's output, as with a million wet cells, they are wider, and `map_step_m` in `results.json` says how wide.

The figures in `map_errors` are metres for a map of depth, and a share of the cell's own chance for the map of chances. Full mode measures them on a sample of 128 cells. Fast mode takes its maps from the distribution and not from the years. Only its chances have an error, since a cell first gets wet somewhere between two solved floods.

## The losers' code

The share that was always fitted is in c942010, until 38ba33e. The maps with three breached references are there too, until b5e1fa2. The wide town and its warm-up studies are in ebb951b, and `dry_below` is in 9ee8d5f. The other rows of the controls' table were never committed. Skipping harmless years, and shards of five years, were not timed by themselves.

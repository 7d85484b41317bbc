# Regions

## The problem

A consortium needs one loss curve for twenty towns. Averages add, but rare losses do not: in the trial below, twenty like towns have a 1,000-year loss of 8 million if they flood independently, and 61 million if they flood together.

So the towns must share their years. But a town in full mode owes nearly all its precision to [weights](flood-weighted-years.md), and a year of the region can have only one. We also wanted a new town to solve only itself.

## Four ways to draw the years

| Way | A year's weight depends on | A new town solves | A new correlation solves |
|---|---|---|---|
| *Plain:* all towns solve the same unweighted years | nothing | itself | everything |
| *Factor:* the score that all towns share is tilted | that score | itself | everything |
| *Towns:* each year tilts one town, as a study does one of its peaks | every town's score | everything | everything |
| ***Dealt:* each town solves its own years, which are then dealt over a million of the region's** | nothing | itself | nothing |

The plan was the factor, which the entry on weighted years had sketched. Dealing came from asking why the towns should solve the *same* years at all. Given its own score, a town's loss does not depend on any other town. So any of its years with about that score will do, and may be used many times.
That is Iman and Conover's reordering, with weights. It needed no change in the kernel, and it lets a town with 256 solved years stand beside one with 100,000 fast ones.

Each town here solves 1,024 floods, which are a formula with one peak, two ranges and a noise of the buildings. The figures are scatters over 50 seeds, and are each good to about a tenth of themselves.

| Towns | Correlation | Way | Average | 10-year loss | 100-year | 1,000-year |
|---|---|---|---|---|---|---|
| 20 | 0 | Plain | 0.70% | 2.1% | 5.1% | 8.0% |
| | | Factor | 3.0% | 4.6% | 8.1% | 15% |
| | | Towns | 0.80% | 1.9% | 3.0% | 4.8% |
| | | **Dealt** | 0.14% | 0.12% | 0.19% | 0.39% |
| 20 | 0.6 | Plain | 1.6% | 4.3% | 4.7% | 10% |
| | | Factor | 1.0% | 3.4% | 2.3% | 2.2% |
| | | Towns | 1.3% | 4.3% | 3.2% | 2.9% |
| | | **Dealt** | 0.14% | 0.24% | 0.29% | 0.58% |
| 20 | 1 | Plain | 1.3% | 3.8% | 3.4% | 4.5% |
| | | Factor | 0.34% | 4.4% | 1.4% | 0.84% |
| | | Towns | 0.33% | 4.1% | 1.3% | 1.1% |
| | | **Dealt** | 0.14% | 3.1% | 0.95% | 0.86% |
| 2 | 0 | Plain | 2.3% | 4.2% | 8.4% | 17% |
| | | Factor | 8.4% | 12% | 15% | 23% |
| | | Towns | 1.6% | 5.2% | 2.3% | 2.1% |
| | | **Dealt** | 0.42% | 2.0% | 0.97% | 0.87% |
| 2 | 0.6 | Plain | 5.3% | 9.0% | 9.7% | 17% |
| | | Factor | 3.3% | 8.9% | 5.8% | 4.8% |
| | | Towns | 1.7% | 6.2% | 2.6% | 2.6% |
| | | **Dealt** | 0.42% | 1.8% | 0.50% | 0.54% |

With twenty towns at 0.6, dealing has 55 times less variance than the factor for the average, and 62 times less for the 100-year loss. At 0 the factor is worse than no weights at all. At 1 the rare losses are level, since each town's year then meets only one of every other's. The three weighted ways agree in their means, within their scatter.

The rivals were built on formulas only, and never in the kernel. Their towns' draws are stratified one at a time, and not together as a study's are. That is probably the gap of 2.4 in the average at a correlation of 1, so a better rival might win back that much.

Dealing costs the analyst's machine a few CPU-seconds for each scenario, whatever the floods cost. Twenty of the small coastal towns take about 4,000 for those years, so equal floods are equal CPU time.

**What it gives up.** A town has one score, so the dependence cannot be told apart by cause. If a town draws several peaks, its years are ordered by the baseline's loss. The leading peak would have left two coastal towns' seas nearly independent at a correlation of 1. [A catalogue](../docs/flood-catalogues.md) is the way to say more.

The rivals are in commit 7ecbde62, as `TestRivalRegions`.

## An error that holds

The average is a sum of independent towns. A return period's loss is harder, since each town's year is used many times.

My first estimator was of the first order: a town's error moves the region's loss by its mean over the years in which the region has about that loss. It is in commit f3ddf48d. It knows nothing of how the towns' years happen to pair, which is most of the error at a correlation of 1.
Its replacement joins 16 half-samples of every town, with the same ranks, and reads their scatter by Woodruff's method. It is also less code.

| Least coverage of a 95% interval, over five regions and 100 seeds | At 0 | At 0.6 | At 1 |
|---|---|---|---|
| First order | 93% | 93% | **76%** |
| Half-samples | 93% | 93% | 93% |

The 93% is that of an average, which the two share. Those runs had 32,000 joined years. With 256,000 and 200 seeds, the least was 94%, and the stated error of a loss on a smooth curve was 1.1 to 2.1 times the true one.

Beside a jump it can be far too wide. One region's 1,000-year loss lay just under the cost of a rare breach, and had a true error of under 1% and a stated one of 360 to 2,800% on average. That is the further side of Woodruff's interval, which a study takes too. With only 256 years a town, a loss at a cliff also had a bias of up to 23%, within a scatter of 190%.

**Not checked.** The range from the gauges' records joins the towns' refits with the years' own correlation. That fits records of the same years, and is too wide for others.

## One terrain at a time

A town's later jobs are made from its terrain and its earlier outputs. Running the towns one after another would leave a large pool idle, and running them all at once would hold every terrain.

A study can already be interrupted and run again. So the region does that on purpose: its runner submits a job and fails at once, and the town is loaded again when those jobs have ended. The planner did not change. An explicit graph of jobs would have saved the reloads, but every rule of the planner would have had to be written as one.

The price is that a town is read once for each stage, and waits for the slowest job of a stage before it begins the next. With towns of 5 million cells, the analyst's machine used 26 CPU-seconds a town for a first run, and 16 for new values. [The benchmark](measured-on-0.6.0.md#a-region) has the rest.

## Verifying in parts

`flood verify` uses `replay`'s flags, record and pool. One record serves all of a study's jobs, with the contract on each line. A section for each job would have been shorter, but two commands that share a record would then mix their lines up.
Parts are dealt on from one job to the next, or the first part would get every job of one shard. On one machine the jobs still run one after another, so a job of three floods leaves most of a large machine idle. Commit 36895a89 has the earlier command.

# Loss tables, insurance and correlated damage

## The problem

An insurer takes a model's results as period and event loss tables, by line of business and after each policy's terms. A study gave only the whole town's average and curve. And each building drew its own error of damage, so in a town those cancelled, and the range knew nothing of them. The code before is the parent of fe94814f.

## Where losses are divided

There are four kinds of years: interpolated, mapped, solved, and a catalogue's. A region adds two more. Only the last of these ways was built.

| Way | Why, or why not |
|---|---|
| A job for each summary, with the other buildings worth nothing | It needs no new kernel, but Muncie's types alone would take dozens of jobs for each scenario, each with 6 MB of kernels in the export. The tests use it as the independent answer. |
| A dense `concat` of years by summaries | 64 MiB holds a million years of one summary, and no more. |
| **A sparse file that the pricer fills** | All kinds price through one function, so each needed only to say when a flood ends. The study reads the file as it reads floods. |

The kernel knows only *groups*, which are the distinct combinations of all the columns that are asked for. The study adds those up into each set of summaries. Every table is then made from one sequence of occurrences, so the averages and curves follow from the period table exactly.

Oasis writes a period's weight to six decimals, which would make full mode's rarest floods weigh nothing, so we write every digit. A year's floods with and without a breach never come together. As events of one period they would be added up, so each is a period of its own.

A region's tables have all of its million joined years. For the example's three towns, three scenarios and six sets, that is 1.5 GB and about 70 CPU-seconds. Two replicates would be an eighth of that, but would not give the region's own curve, and we chose agreement.

## Correlation

A copula for each flood is what insurers' models have. It makes bad years worse, but leaves the average and its range alone, since it cancels over the years. One error for all years is what a doubt about the curves means. A year cannot tell the two apart, so one number serves both: each flood draws the shared score, and the average's range takes it as fixed.

For that, the kernel prices a few floods again at five fixed scores: fast mode's 500 rare years, full mode's first 128, or 16 of each storm's occurrences. Each refit of the gauge is multiplied by the factor at a score of its own. The ranges of return periods are not, since those losses have the shared error already, and would count it twice.

Only the curves are correlated. With one score for the value too, a dear building would also be a fragile one, and the average would rise.

## Checks

- From the occurrences of Oasis's PiWind, all three tables equal its own to one part in a million, for both kinds of sample. It has no event table, whose columns we took from Oasis's source.
- We ran Muncie, the small town, a catalogue and a region on a real pool. A separate script rebuilt the averages, deviations and curves from the period tables, and for the first three the insured losses from each building's losses and the raw terms. All 354,000 figures agreed to a cent, or to one part in a billion.
- For curves whose deviation is a fifth of their mean, a correlation of 0.25 must give a range of ±16.5%. Both modes are within one point of that.

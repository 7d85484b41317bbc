# The shape of a flood study

Since changed: a flood now runs until it has settled ([flood-sense-checks](flood-sense-checks.md)), and years are stratified ([flood-stratified-years](flood-stratified-years.md)).

## A scenario is its own job

One job for all scenarios could share each draw's cost and sum the paired differences directly. But adding a scenario
would then change the baseline's hashes and run it again. As separate jobs with one seed, the kernel knows nothing of
scenarios, and adding Muncie's levee ran only two new jobs. The price is that pairing needs each year's loss, which the exceedance table needs anyway.

Pairing matters for small changes. For 2% more flow on the tests' brook, the difference's standard error was 275, where
the baseline's own was 2,606. For a levee that removes 92% of the loss it gains little.

## Every year's loss is kept, up to 8,000,000

The ORD formulas need exact ranks, down to the 2-year loss. `top` would have to keep half of all years in every
subtree, and a histogram is not exact. So `year_loss` is a `concat`, cut off in the kernel at what one is sure to hold.
A study of 9,000,000 years sealed on a pool, and its client needed 670 MB. Sums and the worst years cover any length.

## No mathematics on the host

Go fuses multiplications and additions on arm64, and `math.Exp` has assembly on some processors. A fit made on the
host could give one study two contracts. Rounding the parameters would make that rare, not impossible. So the
kernel gets the gauge record and fits it in every shard, and the host does single IEEE operations. The inputs of Muncie
and its three scenarios had the same hashes from amd64, amd64 with `GOAMD64=v3`, and arm64 under qemu.

Everything is converted to metres, with one value of g. The feet-based constants of the starting design differ
slightly from its metric ones, which would make a study's losses depend on its unit.

## Where the water arrives

The starting design interpolates depth from zero at a building's last dry flood. That wets it, slightly, through the whole
band, and most curves charge for the first millimetre. Muncie hides this, since its buildings need a foot of water. The
tests' brook has no such threshold, and fast mode failed its 1% test against full mode:

| Rule in the band where water arrives | Fast above full, 300 years |
|---|---|
| from zero at the dry flood | 4.7% |
| back from the next band's slope in flow | 1.9% |
| **back from the next band's rise, and dry up to 0.01 ft in both modes** | under 1% |

At Muncie, on the same 1,000 years, fast mode gave $3,666,475 a year and full mode $3,670,134. On 1,000,000 years, 32
sizes gave $3,462,942 and 256 gave $3,465,113. The cliff where the west levee overtops remains: the 500-year loss was $47.3 million
against $41.5, and the 1,000-year $83.8 against $96.1. Placing more sizes at such a cliff would need a third job, and is not built.

## Twelve hours is not always enough

The map of a made-up 30 km valley showed buildings at its far end with no loss: the flood had not yet arrived. Running
on until 95% of the flow leaves raised its average annual loss from $175 to $204 million. That is now the
default, and a study that sets `duration_hours`, as Muncie does, gets exactly that.

## Files that were misread in silence

Some 400 resaved and retyped forms of the job file, the study file, the grid and five tables gave no crash, and one kind of silent fault: a building whose class was
`RES.` was left out of a scenario for `RES`. Reading the code for the same kind found four more, which those forms missed because other columns happened to refuse them first,
or because nobody had typed them.

| Input | What happened | Now | Option that lost |
|---|---|---|---|
| A near miss of a `where` | left out | refused, with its row | Ignoring punctuation would make `-1` match `1`. |
| A total or mean below the peaks | one more peak | refused | Refusing such rows in every table: a curve may be called `Average`. |
| Two overlapping downloads of peaks | counted twice | refused | |
| Percents saved as fractions | losses a hundred times too low | refused if none passes 1 | Scaling them would be a guess. |
| Accents in a Windows code page | all became one letter, so two names could merge | refused, in the columns that are read | Guessing the code page |

An id saved as `17.0` draws as 17 does, but is reported as it was written.

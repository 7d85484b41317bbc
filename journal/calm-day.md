# What a calm day is

[Buildings in the water](buildings-in-the-water.md) are found on a calm day. A study's files describe floods, so they seldom say what that day is, and 0.6.0 guessed it in another way for each kind of inflow and sea. Each guess gave a wrong headline: 0 for 269,000, 199,000 for 5,900 and 148,000 for 6,100.

| Option | Against it |
|---|---|
| Mend each guess | No one share is right. A large river usually has a quarter of its yearly peak or more, and a creek a few percent. A fixed flow may be a base flow or a rare flood. |
| Make every study state its calm day | Nearly all would stop, though for most it changes nothing. |
| Guess, and only give the loss of what is left out | The headline is still wrong, and what is wrongly priced shows nowhere. |
| **Solve a low and a high day, and ask only if they disagree on over 1% of the loss** | It needs two keys, and a study with buildings at the water's edge may now stop once. |

Only the chosen rule was built. Its shares, a fiftieth and a quarter, are judgement and were not fitted to gauges. So is the 0.75 m of yearly water by which it judges [a valley that may be dry](bugs/dry-valley-is-taken-for-a-river.md), and the 4 m of [a tide that no table shows](bugs/surge-over-high-tide-fills-a-lagoon.md). A sea given as one number is taken at its word, and the headline gives the loss of what that leaves out.

## Reading a tide off a table

| Reading | Fails on |
|---|---|
| The first row | a tide that starts at low water |
| The highest row | any storm |
| The lowest high water | a storm with two peaks, and a ripple near low water |
| **The lowest level, plus the deepest ebb between two high waters** | a table with only one high water, for which the study asks |

A surge lifts low water as much as high water, so it leaves the ebb as it was. The calm day's tide turns between that level and the table's lowest, because one that stands still [fills a lagoon](bugs/calm-level-fills-a-lagoon.md) or [keeps a flap shut](bugs/still-tide-drowns-a-polder.md).

## What it costs

A study in which no common flood does damage has the same jobs as before. Any other solves up to three small floods, one after another, where it solved one. The loss of what is left out is priced from the ladder with central curves, so it needs no job.

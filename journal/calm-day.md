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

## The two days in full

On a calm day no rain falls, all levees hold, each inflow has its `calm_flow`, and the sea has its ordinary tide. That is the column `sea.tide`, or else a tide between the lowest `sea.level` and `sea.calm_level`. It keeps turning after the table's last row. Most studies need none of those keys, because the calm day is taken to lie between a low one and a high one:

| Without those keys | The low day has | The high day has |
|---|---|---|
| A `flow` column whose lowest row is above 0, and at most a quarter of its peak | that row, but at least a fiftieth of the peak | the same |
| Any other inflow | a fiftieth of its peak in the yearly flood | a quarter of that peak |
| A sea whose yearly peaks are drawn | its first level | the sea of the yearly flood |
| Any other sea | the high tide that its column shows, or its one level | its highest level |

The high tide that a column shows is its lowest level plus its deepest ebb between two high waters, or its first level if that is higher.

A building is left out only if the low day wets it. These are *in doubt*, if the yearly flood damages them:

- one that only the high day wets;
- one that a tide of 4 m or more would leave dry, as beside a lagoon, if there is no `sea.tide` and `sea.level` shows a surge but no ebb;
- one that only a guessed flow wets, if the yearly flood is no more than 0.75 m deep there, since its valley may usually be dry;
- one that is covered by a fixed `flow` which never falls, since that flow may be the usual one.

On a coast with no tide, `sea.tide` is a column of one level. Buildings that only a scenario's higher tide reaches stay priced, and the headline counts them.

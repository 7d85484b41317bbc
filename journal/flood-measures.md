# Judging a measure, and finding a bad record

## The problem

A study was tried as a new user would, beside HEC-FDA and FloodAdapt. A buy-out had to be faked by raising floors by 100 ft. Nothing said whether a measure pays or whom it harms, and no building's loss could be checked by hand. All that follows is computed from floods and years that a study already has, so no kernel or contract changed.

## Benefit and cost

Commit 9a120605 had an appraisal with two faults. Its verdict left out most of the measured errors, and a measure that was set against another was charged its whole cost for only its further saving. Now the span is the record's range with the sum of the measured errors added at each end. The range already holds the margin of sampling, so that counts twice; at Muncie it is $1,090 of $787,000.

A rival's cost is taken off, so each `cost` must be a whole cost. One who adds a buy-out to a levee may well give only the buy-out's. That is refused where it shows, which is when the larger measure costs no more than its part. The verdict between rivals is `better` and not `pays`, since both may lose money. Future years were left out.

A levee's check allows the change to move by a share of its own size. Between a wall and a buy-out that saved $235k and $254k, it therefore withheld the difference, though one cost six times the other. A rival that builds no levee now shares the wall's own check and its error, and solves no flood.

## Who is worse off

| A building is worse off if its loss rises | Muncie's higher levee harms |
|---|---|
| at all | 342 |
| by over 1% | 336 |
| **by over 1% and $1 a year** | 265 |

The 1% is there because two terrains have their floods solved at different sizes. The first version compared only the seven headline periods, and so missed the very rise that had been reported: $37.0M to $48.2M at 250 years. It now takes every row of the exceedance table. With one scale for both colours, the map's harmed buildings were specks beside the spared ones, so each colour has its own.

## The chance that a levee holds

The first version compared the water beside a levee with its crest. It gave Muncie's higher levee an assurance of 99% for the 200-year flood, which costs $33M with the levee and $35M without. The water comes by another way. New levees now also fail once their buildings lose half of what they would without them, and that figure is 30%. A separate bootstrap of 8,000 records, with the levee giving way at 115 years, is within 0.015 of its assurances at every period.

Two faults showed in a trial by another model. A wall that the water went round in every flood halved no building's loss, so it had nobody to fail, and held 100% of the 1,000-year flood. It is now judged by the buildings that have most of its saving.

And high assurances were too often wrong. The table is from 1,000 made-up records of 48 years for each river, with a levee that the true 100-year flood just tops. It gives how many in 100 were assured of 90%, 95% and 99%, which should be 10, 5 and 1.

| Each refit is read as | Skew −0.475 | Skew 0 | Skew 0.3 | GEV, shape −0.1 |
|---|---|---|---|---|
| a river that might be the true one, as at first | 9, 6, 3 | 16, 10, 5 | 20, 13, 6 | 19, 14, 8 |
| a record that misjudges the fit | 2, 0, 0 | 7, 1, 0 | 9, 2, 0 | 7, 1, 0 |
| both | 6, 1, 0 | 12, 5, 0 | 13, 6, 0 | 13, 6, 0 |

Scaling each refit's miss by its own deviation was no better than the first. Reading both ways was still wrong, as a separate calculation with SciPy showed. This table has 4,000 records of 48 years for each river, and gives how many in 100 were assured of 90%. Each figure is good to about 1.

| Method | Skew −1 | −0.475 | 0 | 0.3 | 0.8 | GEV, shape 0.1 | −0.1 | −0.25 |
|---|---|---|---|---|---|---|---|---|
| Bulletin 17B's limits | 8.3 | 11.8 | 16.8 | 21.2 | 28.4 | | | |
| Refits, read both ways | 1.3 | 7.5 | 11.9 | 13.2 | 15.8 | 13.2 | 13.2 | 14.1 |
| **Rivers that give this fit** | 10.9 | 11.5 | 11.4 | 10.3 | 10.3 | 10.8 | 9.7 | 9.3 |

`chance/rivers.go` has the last. It takes 2,000 runs of luck, and for each finds the skew, deviation and mean that would give just the gauge's fit. At 95% it is wrong 4.6 to 6.5 times in 100, and at 99% 0.5 to 1.1. It is least exact in the middle: with a skew of −1 and 30 years, 57 in 100 are assured of 50%. It costs 13 sets of refits, so only a study with levees asks for it.

A river's flood may lie past the end of the gauge's fit, where it has no return period. So the levee's water is read by the flood's size, along the last line of the ladder if need be. Muncie's assurances above are by the first method, and the ranges of the losses still read the refits in that way.

The levels are read from the kept floods while the buildings' are. The seven maps would have needed no plumbing, but they lie a factor of two apart in period, and the level bends just where a levee is topped. Fast mode's 80 floods are closest there. Full mode has only its 15 reference floods, in which all peaks are equally rare.

## Damage by return period

The years' losses by building, period and part would need a new output of the kernel, and could not be checked by hand. So the table prices each period's depths with every input as it is written. On four FEMA grids of Philadelphia, its 379 losses are within 0.001% of Delft-FIAT's, and the 100-year map alone costs $17,771,042 against $17,771,041.

One map is priced as a flood that comes every year, which seals and verifies like any study. A local command would have been simpler, and could not be proved. Its results drop every yearly name, so that none is read as an average annual loss.

## Other programs' curves

Both files are turned into the study's own table, so one set of checks serves all three formats. Muncie's own HEC-FDA file gives the same average as the tables that were made from it, $3,378,606, and go-consequences' curves give $4,167,429. Neither file can say that the Corps' contents curves for houses are percentages of the structure's value. HEC-FDA's show it by a ratio of 100, and go-consequences' by their source, which for houses of three storeys says only "Based on 2story EGM". go-consequences' file has no ratios.

## How their contents are read

A contents curve in either file is a percentage of the contents' value, unless it is one of the Corps' for houses. Those are the `RES1` types with a ratio of 100 in HEC-FDA's file, and in the other the curves whose source names its Economic Guidance Memoranda (EGM). They are taken as percentages of the structure's value, unless `buildings.contents_percent_of` says otherwise. Any other type with a ratio of 100 needs that key.

Only the types that the study's buildings have are read. The error of HEC-FDA's ratio of contents to structure is not drawn. A curve that is a percentage of the structure's value refuses a building that has only contents.

## Finer rules of a comparison

The report says that a scenario *saves* something only if it differs from the other in one kind of change, such as the works, the floors or the sea.

To judge a measure in a larger town or a wetter climate, set it `against` a scenario with that change and no cost, and repeat the change in the measure. The study is refused if the two differ in the sea, in growth, or in both the flows and something else.

The figures of harm compare a measure with the scenario that it is against or, if that is a rival with a cost, with the town that has neither. A scenario with no cost has none if it changes the sea, the flows or the values. A measure that is cheaper than its rival has no benefit-cost ratio.

A levee's chance of holding assumes that all others hold, and takes the likeliest roughness. If a year draws several peaks, all have the same return period. New levees protect the buildings whose average loss they halve, or else those that they help most. If they help no building, they have no row. The assurance allows for the error of the skew, which Bulletin 17B's limits in the report's table of peaks leave out, so the two can differ.

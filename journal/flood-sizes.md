# Where fast mode puts its floods

Since changed: extra floods are now placed by the water alone, not by the buildings, and these losses are from the solver before [flood-scheme](flood-scheme.md). There are also [more of them](bugs/scenario-moves-baseline.md).

## The problem

Fast mode solves a ladder of flows and interpolates between them. At Muncie a levee overtops near 19,000 cfs, and the
loss more than doubles between the 500- and the 1,000-year flood. With 32 rungs, evenly spaced in logarithm, that
cliff fell between rungs, and the two losses that insurers read most were 14% too high and 13% too low. The docs said
so, and the default stayed wrong.

## Options

We solved 249 rungs once (390 s of processor time), so that every second, fourth or eighth rung gave a smaller ladder,
and simulated the same 1,000,000 years on each. The table is the error against all 249, in per cent. In this trial,
extra floods were rounded to the nearest solved rung.

| Floods | Average | 5-year | 50 | 400 | 500 | 600 | 750 | 1,000 |
|---|---|---|---|---|---|---|---|---|
| 32 even | -0.07 | -0.03 | -0.92 | 5.20 | 15.06 | 8.86 | -5.71 | -11.84 |
| 63 even | 0.47 | -0.18 | 0.05 | 0.12 | 1.82 | 3.64 | 0.48 | -0.18 |
| 125 even | 0.13 | -0.09 | -0.04 | 0.19 | 0.40 | 1.81 | 0.08 | -0.13 |
| 17 even, 15 placed | -1.07 | -3.44 | -0.09 | 0.12 | 3.20 | 5.53 | 0.45 | -1.75 |
| **32 even, 16 placed** | -0.06 | -0.03 | -0.92 | 0.19 | 0.40 | 2.38 | 0.05 | -0.02 |
| 32 even, 32 placed | -0.07 | -0.03 | -0.92 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 |

A rung's bend is how far its depths lie from the line between its neighbours', summed over the buildings. Extra floods
go, one at a time, to the band with the most bend for each flood that it already has. All 16 went to four of the 31 bands.

## The choice

32 and 16 do on the cliff nearly what 125 even floods do, for 38% of the work. Keeping the old cost, with 17 and 15, only
moved the error to the common floods, and so into the average. The price is a third job, which must wait for the first.

As shipped, with the study's own seed, the 500-year loss is $41.70 million against $41.65 million from 249 rungs, and was
$47.33 million. The 1,000-year loss is $95.84 million against $96.00 million, and was $83.79 million.

The bend ignores how likely a flood is and what a building is worth, since the host must give the same contract on every
platform and so uses no logarithm. A site with a second cliff far out in the tail would spend some floods there.

## The demo

It first had 16 even floods and no extra ones, to be quick, and printed a 500-year loss of $66.3 million where 32 and 16 give $42.3 million for the same years.
16 and 8 give $39.9 million, and 10 and 6 miss the 1,000-year loss by 15%. It now has 12 and 6, and every loss that it prints is within 5%.

## The ladder in full

**Fast mode** solves a *ladder* of floods of rising size, and interpolates each building's depth between them. Beyond its ends, depths go on as between
the nearest two floods, and the report counts the years above the top. If you set `lowest`, the ladder starts there or at the 1.5-year flood, whichever is smaller. A sea's `lowest` counts as no less than its location less three scales, which hardly a year stays under.

Interpolation is least accurate where water first gets over a bank, so a second round of floods goes where the water grows least evenly with the size. A third of them go by that alone, for the rare losses,
and the rest where most years meet it, for the average. That choice looks at no building. A scenario adds lower floods of its own if its `flow_factor` is below 1, and higher ones if that passes 1.25 and you have not set `highest`.

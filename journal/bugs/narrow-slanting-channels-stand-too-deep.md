# Narrow, slanting channels stand too deep

**Found by** a tester, a model, in trying [the limit on speed](../flood-speeding-up.md) against Manning's depth.

**How it shows.** A straight channel with sheer sides crosses cells of 5 m at a slant. The table divides its depth by Manning's, on a slope of 1%. In brackets is the same without the limit, as in release 0.7.0.

| Its width | At 10° | At 20° | At 30° |
|---|---|---|---|
| 7 m | 1.14 (1.14) | 1.27 (1.27) | 1.35 (1.35) |
| 10 m | **1.52** (1.13) | 1.20 (1.20) | **1.49** (1.27) |
| 15 m | 1.07 (1.07) | 1.12 (1.12) | 1.15 (1.15) |
| 10 m, with `subgrid = 2` | **1.43** (1.09) | **1.70** (1.20) | **1.65** (1.27) |

On a slope of 0.2%, the first of those in bold is 1.18 (1.05). The worst seen was 2.04 (1.20), with that sub-grid on a slope of 2%.

**Cause.** The likely one is this. Where a channel of two cells steps aside by a row, one face joins its cells. Its water goes twice as fast there, which is more than the limit leaves free, so each step is charged as a bridge. Splitting the cells keeps those necks, so the stated error of the cells need not show it.

**Left to try.** Count a neck's width along the channel's slant, as a crest's is. More room for free would do it too, but then gaps pass 1.2 times what they can.

**Test.** `TestKnownBug_narrow_slanting_channels_stand_too_deep`.

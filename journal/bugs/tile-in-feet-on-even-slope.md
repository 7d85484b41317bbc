# A tile in feet passed on a plain that falls evenly

**Found by** the tester of the fix that took sound channels for such tiles, which caused it. 0.4.0 had no such check.

**How it showed.** A plain that falls 2 m in a kilometre had one tile in feet. With under 10 cm of undulation along the seam it passed, and the loss was 24% low.

**Cause.** A seam counted only if the unit's ratio fitted better than an even slope did. On an even slope, the heights along it cannot tell a tile from a channel's bank.

**Fix.** The land beside it can. A unit multiplies every bump, so one side of a seam is 3.3 times as rough as the other, in each of two belts. A channel is also narrow: its far bank comes within 450 m or 36 cells.
A seam of twice the usual length that passes both tests is refused. The same evidence finds many [blurred edges](lowland-tile-in-metres.md).

These terrains had other seeds than those that chose the limits. The tiles lie at any angle.

| Terrain | Refused before, on the first seeds | Refused now |
|---|---|---|
| A tile of 650 m on a plain that falls 0.5 to 2 m in a kilometre, with up to 10 cm of noise, half of them blurred | 5 of 100 | 61 of 100 |
| A tile on a lowered Muncie, blurred over one cell | 12 of 100 | 43 of 100 |
| The same, over two cells | 0 of 100 | 31 of 100 |
| Sound: Muncie and Charleston, shifted, turned and resampled | 0 of 1,300 | 0 of 1,300 |
| Sound: straight channels, 20 to 300 m wide | 0 of 1,000 | 0 of 1,000 |
| Sound: straight terraces whose upper side is rougher | 0 of 2,000 | 0 of 2,000, and 1 on the first seeds |

**What failed.** Roughness alone refused 16 of those channels, and asking that the seam be as smooth as the land beside it still refused 11.
Without asking that the two sides rise together, it found 96 of the tiles on plains and 99 of 100 on level ground, but refused 117 of the terraces.
So a tile still passes where the ground along its edge varies by little more than its noise. That is part of [the bug that stays open](lowland-tile-in-metres.md).

**Cost.** Three times as many sweeps, which now skip open land, so the check takes as long as it did.

**Test.** `TestATileOnAnEvenSlopeIsFoundThoughItsEdgeIsBlurred`, `TestAChannelOrATerraceOnAnEvenSlopeIsNoTile`, and `scenarios/tile-in-feet-on-even-slope.py`.

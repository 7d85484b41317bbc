# A tile in feet passes on a plain that falls evenly

**Found by** the tester of the fix that took sound channels for such tiles, which caused it. 0.4.0 had no such check.

**How it showed.** A plain that falls 2 m in a kilometre had one tile in feet. With under 10 cm of undulation along the seam it passed, and the loss was 24% low.

**Cause.** A seam counts only if the unit's ratio fits better than an even slope does, which noise on an even slope prevents.

**Open.** No fix has been tried. A channel's bank has only a narrow strip on its low side, which could tell the two apart. The earlier rule refused 7 of 300 sound channels, which 0.4.0 ran, so it is not put back.

**Test.** `bugs/tile-in-feet-on-even-slope.py`, which is expected to fail.

# A skip wets hollows that should stay dry

**Found by** a model, in comparing skipped floods with unskipped ones on made-up polders. No release had it.

**How it showed.** A polder fills through a notch until it meets its river. Behind it is a hollow, whose sill is a centimetre or two above that river. In over a third of 90 such sites the hollow took water, up to 30 cm of it, and the flood was reported as settled.

**Cause.** Water that falls freely over a notch rises evenly until the last moment, so [a skip](../flood-waits.md) lifted the polder up to 5 cm too high. The polder was given time to fall back, but what had spilt from it stayed.

**Fix.** A skip is on trial for half an hour. Unless each pool that it lifted is then still rising, and no lower than it was lifted, the flood goes back to a snapshot, and tries half as far. No hollow is wet now, at 600 further sites either. Without that second condition, two of 300 took up to 7 mm. With the first alone, seven of the 90 floods differed from the unskipped by 5 to 18 mm, and all of those were still filling when they were cut at 96 hours. On a sub-grid, such floods differed by up to 39 mm.

The skip was [later removed](skip-moves-a-cut-flood.md).

**Test.** `TestAFloodWetsNoHollowThatItsRiverCannotReach`, in `models/flood/hydro`.

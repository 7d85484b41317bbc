# A skip moved a cut flood

**Found by** the test below, with `-cut-floods 240`. No release had it.

**How it showed.** Of 480 made-up floods, about a third are still filling when they are cut at 96 hours. Three of those have a cell that differs from the same flood with no skip by more than its stated error.

| Seed and sub-grid | Depth and stated error, m | With no skip |
|---|---|---|
| 170, 3 | 4.2489 ± 0.0032 | 4.2311 |
| 164, 1 | 0.0304 ± 0.0058 | 0.0213 |
| 92, 2 | 0.0404 ± 0.0000 | 0.0446 |

**Cause.** [A skip](../flood-waits.md#floods-that-are-cut-while-they-fill) lifts only the pools that rise steadily, so other water runs ahead of the clock or behind it. A flood that settles forgets that, and one that is cut does not.

**Fix.** No flood skips ahead. The table has thousands of steps at Muncie, with all that were undone.

| Rule | 31 floods on its own cells | Their longest | The demo's 5 on halved cells | Their longest |
|---|---|---|---|---|
| The skip, with this fault | 1,308 | 99 | 485 | 219 |
| A cut flood is solved again from before its first skip | 1,647 | 224 | 497 | 224 |
| **No skip** | 1,727 | 184 | 565 | 233 |

Three of the 31 are cut, and none of the five. Solving again saves a twentieth of the 31's steps, but is still not right. Seed 92 was taken to be at rest, since its lifted pool was swinging back, so it was not solved again. And a skip could leave a polder rocking until 96 hours that would have settled in 64, so five of six made-up polders cost more than with no skip. Its code is in the commit "Solve a cut flood again from before its first skip".

I found no bound on a skip's effect that could be stated as an error. Without the skip, a steady flood also needs up to 64 MiB less.

**Test.** `TestACutFloodIsWithinItsStatedError`.

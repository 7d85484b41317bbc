# A skip moves a cut flood

**Found by** `TestASkipMovesACutFloodByLessThanItsStatedError`, with `-cut-floods 240`.

**How it shows.** Of 480 made-up floods, about a third are still filling when they are cut at 96 hours. Three of those have a cell that differs from the same flood with no skip by more than its stated error.

| Seed and sub-grid | Depth and stated error, m | With no skip |
|---|---|---|
| 170, 3 | 4.2489 ± 0.0032 | 4.2311 |
| 164, 1 | 0.0304 ± 0.0058 | 0.0213 |
| 92, 2 | 0.0404 ± 0.0000 | 0.0446 |

**Cause.** [A skip](../flood-waits.md#floods-that-are-cut-while-they-fill) lifts only the pools that rise steadily, so other water runs ahead of the clock or behind it. A flood that settles forgets that, and one that is cut does not.

**Left to try.** Solve a cut flood again from before its first skip. That is exact, but takes three times the steps in a study's longest shards.

**Test.** `TestKnownBug_skip_moves_a_cut_flood`.

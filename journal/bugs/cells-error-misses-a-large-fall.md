# The cells' error fell short of a large fall

This bug is partly open. A tester, which was a model, found it. In 10 of 20 random polders behind a dune, quartered cells took about 45% off the average loss, which was slightly more than its stated error.

**Cause.** Far smaller cells were taken to change a loss by the square of the first halving's factor. For a fall, that makes the later halvings do less than the first. And five floods see only three quarters of the first, since most of it comes where the dune is just topped.

**Fix.** A fall goes by the logarithm of that square, up to the whole loss. A small fall counts as before.

| A fall by the factor f counts as | Of those 20, passed on cells of a quarter | Of an eighth |
|---|---|---|
| 1 − f² | 10 | 10 |
| 2 (1 − f) | 0 | 7 |
| **−2 ln f** | **0** | **0** |
| 1 ÷ f² − 1 | 0 | 0 |

The last is so wide that a plain dyke's saving of a quarter became "no clear difference". Of 20 further polders, on which nothing was chosen, none passes its error on cells of an eighth. Of their 98 return periods' losses, 5 do.

**What is left.** One polder behind a dune of 1.9 m still states 716, and moves by 747. The last rule of the table would hold it.

**Cost.** Those polders' errors are 1.2 times what cells of an eighth of the size do, where they were 1.0 times. For 20 valleys with a levee that is 1.9, for 1.4. Muncie states 19%, for 18%.

**Test.** `TestTheErrorOfTheCellsTakesInALargeFallBehindADune`. Its dune of 1.8 m failed without the fix. The test first had the one of 1.9 m, which only the last rule passes. `TestKnownBug_cells_error_misses_a_large_fall` keeps that one, and is expected to fail.

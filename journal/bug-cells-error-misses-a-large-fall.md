# The cells' error fell short of a large fall

A tester, which was a model, found it. In 10 of 20 random polders behind a dune, quartered cells took about 45% off the average loss, which was slightly more than its stated error.

**Cause.** Far smaller cells were taken to change a loss by the square of the first halving's factor. For a fall, that makes the later halvings do less than the first. And five floods see only three quarters of the first, since most of it comes where the dune is just topped.

**Fix.** A fall goes by the logarithm of that square, up to the whole loss. A small fall counts as before.

| A fall by the factor f counts as | Of those 20, passed on cells of a quarter | Of an eighth |
|---|---|---|
| 1 − f² | 10 | 10 |
| 2 (1 − f) | 0 | 7 |
| **−2 ln f** | **0** | **0** |
| 1 ÷ f² − 1 | 0 | 0 |

The last is so wide that a plain dyke's saving of a quarter became "no clear difference". Of 20 further polders, on which nothing was chosen, none passes its error on cells of an eighth. Of their 98 return periods' losses, 5 do. A dune that is topped just beyond a compared flood can still bring the average to the edge of its error, which is part of [an open bug](bug-cells-error-ignores-where-houses-stand.md).

**Cost.** Those polders' errors are 1.2 times what cells of an eighth of the size do, where they were 1.0 times. For 20 valleys with a levee that is 1.9, for 1.4. Muncie states 19%, for 18%.

**Test.** `TestTheErrorOfTheCellsTakesInALargeFallBehindADune`. Its polder failed without the fix. With its dune at 1.9 m in place of 1.8, the error still comes to only about the fall itself.

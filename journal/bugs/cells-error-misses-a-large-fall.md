# The cells' error fell short of a large fall

A tester, which was a model, found it. In 10 of 20 random polders behind a dune, quartered cells took about 45% off the average loss, which was slightly more than its stated error.

**Cause.** Far smaller cells were taken to change a loss by the square of the first halving's factor. For a fall, that makes the later halvings do less than the first. And five floods see only three quarters of the first, since most of it comes where the dune is just topped.

**Fix.** A fall counts as the rise that would undo it, up to the whole loss. A small fall counts as before.

| A fall by the factor f counts as | Of those 20, passed on cells of a quarter | Of an eighth |
|---|---|---|
| 1 − f² | 10 | 10 |
| 2 (1 − f) | 0 | 7 |
| −2 ln f | 0 | 0 |
| **1 ÷ f² − 1** | **0** | **0** |

Release 0.7.0 took the third rule, since the last is so wide that a plain dyke's saving of a quarter became "no clear difference". But one polder behind a dune of 1.9 m then stated 716, and moved by 747. An error that is too wide misleads less than one that is too narrow, so the last rule now holds.

**Cost.** A fall of a tenth on halved cells counts as 23%, for 21%, and one of a quarter as 78%, for 58%. Muncie states 22%, for 19%. That dyke, which runs through half of its buildings, saves 28,000 with errors of 32,600, and so shows no clear difference.

**Tests.** `TestTheErrorOfTheCellsTakesInALargeFallBehindADune` and `TestTheErrorOfTheCellsTakesInAFallByHalfBehindADune`.

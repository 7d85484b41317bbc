# A comparison passed numbers that differ

A tester, a model, found this in 0.6.0. `1,5` passed for `1,05`, and `12345.6710000.00` for `12345.6710099.00`.

**Cause.** The digits after a comma were read as an integer, and a column that touched the one before as its further decimals.

**Fix.** A comma between digits must agree both as a decimal mark and as a separator. Digits with several points must be the same. So such numbers get no tolerance.

**Test.** `TestFiles` and `FuzzFiles`.

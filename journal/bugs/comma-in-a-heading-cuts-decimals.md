# A comma in a heading cut decimals

A tester, a model, found this in an unreleased fix. With `rain, mm;storm` over `12,5;Ada`, `{rain}` gave 12.

**Cause.** Commas gave the wanted name, and so were taken for the separator.

**Fix.** A separator wins outright if it gives a whole first row with a number that has a comma.

**Test.** `TestAnUnclearTableIsRefusedWithItsCause`.

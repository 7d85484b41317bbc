# Feet and inches lifted a floor

A tester, which was a model, found it in 0.6.0. A floor of `1'6` was read as 16 ft, so its house never got wet.

**Cause.** Every apostrophe and space was deleted as a mark between thousands.

**Fix.** They count as one only before three digits, and any other such cell is no number. `2'` is read only in a column of feet.

**Test.** `TestErrorsNameTheRow`.

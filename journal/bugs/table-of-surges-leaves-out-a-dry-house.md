# A table of surges left out a dry house

A tester, which was a model, found it. A house beside a lagoon was left out: 82,629 for about 323,000.

**Cause.** The table's lowest row was taken for low water, though it was the mean sea. So the calm tide filled the lagoon too high.

**Fix.** If the table shows no ebb, the buildings that would be left out are tried again with a tide whose mean is that row. Any that stay dry are [in doubt](../calm-day.md), and the study asks for the tide.

**Cost.** One more calm day in such a study.

**Test.** `TestATableOfSurgesIsNotTakenToShowLowWater`.

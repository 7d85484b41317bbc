# Ditto marks dropped a table's rows

A tester, a model, found this in 0.6.0. Six cases ran as four, and a study lost buildings in the same way.

**Cause.** A quote mark that starts a cell makes one cell of everything up to the next mark, rows included.

**Fix.** `csvrow.CheckQuotes` refuses a cell that spans lines if its marks could be cells by themselves, or if two of its lines would be whole rows without them. Other notes may still span lines, and in those a comma with a space after it counts as prose.

**Test.** `TestNoQuoteMarkDropsATypedRow`, over random tables, found two holes in the first versions of the rule.

# Formatted numbers reached a model

A tester, a model, found this in 0.6.0. `12 500`, `12,5%` and `1.250,00 €` were passed on, and read as 12 or 1.25. A row of units and a repeated header ran as cases too.

**Cause.** The check listed bad forms, and passed whatever it did not know.

**Fix.** A column of numbers may hold only numbers, empty cells, listed markers and ids. A column is one of numbers unless it has more different words than numbers. Patterns for amounts remain only because a whole column may be formatted, and then has no plain number. The new key `text_columns` is for a model that reads such cells itself, whose job would otherwise be refused for good.

**Test.** `TestNoFormattedNumberOrErrorReachesAModel`, `TestOrdinaryColumnsPassAsTheyAreWritten` and `FuzzTable`.

Taking any word for a marker was rejected, since `mm` is a word.

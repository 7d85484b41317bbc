# A table passed amounts with letters

**Found by** a tester, a model. Release 0.6.0 has it too.

**How it shows.** Whole columns of `CHF 500.00`, `$1.2M`, `500k` or `1.2E−03` passed for names, and a model read 0, 1.2 or 500.

**Cause.** A column with no plain number is refused only for a known format.

**Fix.** These are now known. A code counts only with two decimals, since `RCP 8.5` is a name. A column of `10 min` [still passes for names](column-of-units-passes-as-names.md).

**Cost.** A column of names such as `4K` needs `text_columns`.

**Test.** `TestNoFormattedNumberOrErrorReachesAModel`, in `jobfile`.

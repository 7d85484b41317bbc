# scanf read no number from `0xg`

**Found by** a model, in trying an earlier fix.

**How it showed.** With `%x` or `%i`, Linux reads 0 from `0x` that no digit follows. A kernel read nothing.

**Cause.** The same as for [a number before an E](scanf-drops-a-number-before-an-e.md).

**Fix.** The kit lets that match stand. It is the only one that the library fails without setting `errno`.

**Test.** `TestNumbersAreScannedAsOnLinux`, in `kit`. By hand, 17 texts in 8 formats also agreed, from strings and from files.

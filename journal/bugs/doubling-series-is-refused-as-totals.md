# A doubling series was refused as totals

**Found by** a tester, a model, in attacking the fix that caused it.

**How it shows.** Storms of 1, 2, 3, 6 and so on up to 192 hours were refused.

**Cause.** Each is the exact sum of those before, and the last was large enough to count as no chance.

**Fix.** A number that is twice the largest so far does not.

**Cost.** None.

**Test.** `TestOrdinaryColumnsPassAsTheyAreWritten`, in `jobfile`.

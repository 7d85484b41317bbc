# Floods past a fit miss a breach

This bug is open. A tester, which was a model, found it. It is what is left of [a bounded fit's range](bug-bounded-fit-cuts-the-range.md): one ended at 436, for 1,874.

**Cause.** The floods past the fit's end give each reach its median strength, so one that fails there in under half of the years holds in all.

**A fix to try.** Divide each of those floods by the reaches' chances, as a year is. None has been tried.

**Test.** `scenarios/known-bug-past-fit-misses-a-breach.py` is expected to fail.

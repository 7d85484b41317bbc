# Full mode's map was low under its first mark

A tester, which was a model, found it in 0.6.0. With a drawn infiltration, a hollow's 10-year depth was 1.05 m for 2.40 m, with a stated step of 8 cm.

**Cause.** A cell that is wet in every reference flood has one wide bin below the least of them. Most years lay in that bin, and only the top of the marks was checked.

**Fix.** The years also run again if a map lies in such a bin, with marks from nothing upward. That doubles the years' cost for those studies alone. Giving every study such marks would widen the steps of any with a deep sea, and one milder reference could not cover every range.

**Test.** `TestAMapMayLieUnderEveryReferenceFlood`.

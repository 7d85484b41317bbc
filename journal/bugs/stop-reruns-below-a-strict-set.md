# A stop reran a job below its strict set

**Found by** `TestLives`.

**How it showed.** A `strict` set had a member that was not strict, as one may be that joined it. A stop ran that member again shorter, and the new job was not strict either. The set's row showed the lower assurance, so it claimed nothing false.

**Cause.** `runAgainShorter`, in `ledger/setstop.go`, copied the old order, and had its own rules for a set's terms.

**Fix.** From version 6 of the rules, its order gets them from `withTermsOf`, as that of a submission or an extension does. The plan checks that very order's sources. A job that takes over another's votes keeps that one's `strict` or `standard`, and the row shows the lower.

**Cost.** Such a rerun takes the set's number of votes. If it could never be sealed, for the sake of a source, the stop is refused, where it used to make a screened job in a set that is to be sealed.

**Tests.** `TestAStopRerunsAJobAtItsSetsAssurance` failed without the fix. `TestLives` no longer excepts the case.

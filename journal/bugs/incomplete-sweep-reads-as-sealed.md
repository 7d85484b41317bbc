# A sweep that lacked a variant was sealed

A tester, a model, found this. Once its failed variant was deleted, a sweep was sealed, and `wait` exited with 0.

**Cause.** A set's state looked only at the jobs that were left.

**Fix,** from version 6 of the rules. A set with fewer current jobs than places is `failed`, and says how many are gone. A study that is marked complete notes how many places it has.

**Cost.** A sweep of 0.6.0 that was marked complete with fewer jobs than its `places` is shown as failed too, until it is marked so again. The upgrade takes each stored study that has ended for complete.

**Tests.** `TestASweepThatLacksAVariantIsNotSealedUntilItIsSubmittedAgain` runs the case on a real pool, and fails without the fix.

A reader who had only the sealed variants was shown a sealed sweep too. Their view now says that it is `partial`, which `TestASetsRowHidesNeitherAReplacedJobNorOneThatStands` checks.

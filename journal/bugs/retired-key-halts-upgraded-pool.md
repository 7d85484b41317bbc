# A retired key could halt an upgraded pool

**Found by** a reviewer, a model, in reading [an earlier record](../timeline.md).

**How it showed.** After an upgrade from 0.5.0, receipts of a key that was retired before the pool's epoch counted again, so its thief could halt the pool once.

**Cause.** That release did not note how many keys were retired when an epoch began.

**Fix.** Its epoch is the date on which it began, so the keys' own dates tell. An epoch that is dated in the future voids none.

**Cost.** Until its next epoch, such a pool trusts the clock that made this one, as 0.5.0 did.

**Test.** `TestAnEpochOfAnEarlierReleaseStillVoidsTheKeysThatWereRetiredBeforeIt`, in `internal/api`. It was not tried on real processes.

# An extended sweep showed as nearly done

**Found by** a tester, a model, in attacking the fix that caused it.

**How it shows.** A sweep whose variants were each made four times as long showed 94% for 25%.

**Cause.** The second extension held the progress that the first had left.

**Fix.** Once a run is all done, nothing holds its progress any more.

**Cost.** None.

**Test.** `TestASweepThatIsExtendedJobByJobShowsWhatIsLeft`, in `internal/pool`.

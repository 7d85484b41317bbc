# Floods that were cut short below the floors lost nothing

**Found by** a tester, a model, who varied `duration_hours`.

**How it showed.** In full mode, a polder that was rising by 38 cm an hour lost $0 a year for $3,137. A longer duration was refused.

**Cause.** [The check](topped-levee-floods-unsettled.md) weighted each flood by its loss when it ended, which was none.

**Fix.** It takes the loss that 12 more hours of the rise in each wet building's tile would bring. Taking the fastest rise anywhere would let one pond refuse a settled town, so that was not built.

**Cost.** Each year is priced once more. A flood that has reached no building's ground still counts only among the wettest fifth.

**Test.** `TestAPolderThatHasYetToReachItsFloorsStopsTheStudy`.

# Drawn floors hid cut floods, or blew up an error

A tester, which was a model, found both. With drawn floors, and water that stayed under the given ones, a study stated 53 ± 7 for 107. With water that just reached them, it stated 747 ± 1,574,464.

**Cause.** The checks and errors priced only the given floors and central curves. The ladder's errors were then scaled by the true loss over that one, which could be next to nothing.

**Fix.** They price nine floors by their chances, and each curve's mean. The scaling is deleted. Which buildings are left out still goes by the given floors.

**Tests.** `TestWaterThatOnlyDrawnFloorsMeetCountsInTheChecksAndErrors` and `TestARoughLossIsNearTheMeanOfTheYearsDraws`.

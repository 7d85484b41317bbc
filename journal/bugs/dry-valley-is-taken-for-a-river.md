# A dry valley is taken for a river

This is what [the calm day's rule](../calm-day.md) leaves of [low-streets-lose-nothing](low-streets-lose-nothing.md). A model found it by trying that rule.

**How it showed.** A house at the very bottom of a valley that is usually dry is left out of every loss. The headline gives its loss, and `calm_flow = 0` prices it.

**Cause.** Every inflow is taken to have at least a fiftieth of its yearly peak. Such a house has the same files as a point that fell in a shallow stream.

**Fix.** A guessed flow leaves a building out only if the yearly flood puts over 0.75 m of water on its ground. Nobody lives with that, in a dry valley either. In less water the study asks for `calm_flow`. A sea that is given as one level is no guess, and is still taken at its word.

**Cost.** A study with a point in a shallow stream stops once. Making the low day dry for all would have stopped each one with a point in any river. A limit of 1 m was tried first, and stopped sound studies of a barge in a brook, which has 0.9 m.

**Test.** `TestAHouseInAValleyThatMayBeDryIsNotLeftOutOnAGuess`.

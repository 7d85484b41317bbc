# A harmless reach was blamed for a town's loss

**Found** as a lead by the model that tested this round's flood fixes, and reproduced here.

**How it showed.** The bank of an empty meadow was said to cost $15,876 a year, of a town's $415,441 across the river.

**Cause.** Reaches that failed in one flood shared all of its added loss by their flows.

**Fix.** Each building's part goes to the reaches whose water came to it: through cells that stand deeper than if all had held, and through further breaches. Leaving each reach out in turn would be exact, but takes a flood for each.

**Cost.** A search of the flooded cells for each breach. The totals do not change.

**Test.** `TestAReachIsNotBlamedForLandThatItsWaterNeverReaches`. `TestAnInnerDikeCountsEvenIfNoYearBreaksIt` checks that both dikes of a chain have a part.

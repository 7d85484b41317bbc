# The check for unsettled floods saw no breach

**Found** by the model that tested flood studies. With `duration_hours = 12` a polder was still taking up to 13% of the river, and the loss was 87% low.

**Cause.** Only a ladder of eight floods was checked. Their levees held, their ranges were at the likeliest, and no scenario's `flow_factor` reached them.

**Fix.** A years job sums up its own floods, for the wettest fifth of years and apart for those with a breach, and counts any that lost water. The study stops on either. Breaches are judged apart because they can be one year in fifty, and all of the loss. Fast mode weighs its ladder again for each `flow_factor`.

**Cost.** Such a study stops only after its years are computed. Muncie, whose file reads floods at 12 hours, stops under a `flow_factor` of 2 until that key is taken out.

**Test.** `TestFloodsThatAreStillRisingBehindABreachStopTheStudy`.

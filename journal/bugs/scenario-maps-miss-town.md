# A scenario's maps that missed the town saved all its loss

**Found by** a model tester of release 0.4.0. Only the find's name was kept, so the case was made again from the code, and shown on the programs of 0.4.0.

**How it showed.** Maps that lay 5 km away, had no values or had negative depths gave a scenario a loss of $0. Maps of half the town halved it. A baseline with one map of negative depths lost 44% too little.

**Cause.** A building is dry where a map has no cell, and only the baseline's maps, as a whole, had to reach a building and hold water.

**Fix.** Every series must hold water, and no map may have only negative depths. A map must reach each building that a more frequent one floods, and a scenario's map each that the baseline floods as often.

**Cost.** A scenario's maps that are cut to their water are refused if the town lies beyond the cut. The message gives the remedy.

**Test.** `TestAMapThatMissesTheTownIsRefused`.

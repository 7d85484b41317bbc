# A surge over high tide filled a lagoon

A tester, which was a model, found it. If a table's lowest row was its `calm_level`, the calm sea stood there and filled any lagoon. A house beside it was left out. The same happened with no `calm_level`.

**Cause.** Those are also the files of a coast with no tide, where that is right.

**Fix.** Wherever a table shows a surge but no ebb, the study also solves a calm day with a tide of at least 4 m. If that leaves such houses dry, and they make over 1% of the loss, it asks for `sea.tide`. That key is now allowed under a river's floods too.

**Tried before.** Asking for an ebb in `sea.level` [refused a coast with no tide](tideless-coast-is-asked-for-a-tide.md), which had no true answer. A `sea.tide` of one level is one.

**Cost.** A study with real boathouses in a shallow lagoon may be asked once.

**Test.** `TestATableOfSurgesIsNotTakenToShowLowWater`.

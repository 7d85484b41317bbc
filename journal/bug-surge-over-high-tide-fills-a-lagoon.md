# A surge over high tide fills a lagoon

This bug is open. A tester, which was a model, found it. If a table's lowest row is its `calm_level`, the calm sea stands there and fills any lagoon. A house beside it is left out, and the headline gives its loss.

**Cause.** Those are also the files of a coast with no tide, where that is right.

**Tried.** Asking for the tide [refused such a coast](bug-tideless-coast-is-asked-for-a-tide.md), with no true remedy.

**Test.** `TestKnownBug_surge_over_high_tide_fills_a_lagoon` is expected to fail.

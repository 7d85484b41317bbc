# A removal trusted a list of objects that could be ten minutes old

**Found by** a tester of the operator's tools, a model, by reading. A test of the store then showed it. It was not tried on real processes.

**How it showed.** With two coordinators, a file went from the disk of the one that was to stay. The other was let go with the last copy.

**Cause.** Each coordinator answered from its inventory, which learns of a missing file only at its next listing.

**Fix.** It lists its folder when a removal asks.

**Cost.** One listing on each coordinator for each round of the check. A file that is there but damaged still counts until it is read, [unless only one coordinator stays](removal-counts-damaged-copy.md).

**Test.** `TestALeaverIsKeptForACopyThatHasGoneFromAnothersDiskUnseen`.

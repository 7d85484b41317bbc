# A levee that only the largest flood topped stopped its study

**Found by** the tester of [the fix for floods that are cut short](cut-before-the-ground-loses-nothing.md), which caused it.

**How it showed.** A scenario's levee held in all of 100,000 years. The study stopped, as its "losses would be too low, by 12%", though they were under a cent.

**Cause.** The ladder's last flood had just topped the levee and was slow to settle, and the scenario's loss was compared only with itself.

**Fix.** Fast mode ignores a missing loss that is less than losing everything once in a million years, [for each building](dry-city-hides-unsettled-floods.md).

**Cost.** So much may be missing in silence.

**Test.** `TestALeveeThatOnlyTheLargestFloodTopsStopsNoStudy` failed without the fix. The tester's script passes.

# `sweep run` missed an input that grew

**Found by** the tester of the clients, a model, as it tried to break [an earlier fix](growing-input-is-cut.md).

**How it showed.** An input was still being copied in while the sweep ran. Its table gave the values and hashes of the cut file, in silence.

**Cause.** Only `run` compared its inputs at the end.

**Fix.** `sweep run` does too, for every variant.

**Cost.** One more listing of the inputs.

**Test.** `TestASweepStopsIfAnInputGrowsWhileItRuns`.

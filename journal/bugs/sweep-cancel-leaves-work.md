# `sweep cancel` and `sweep stop` left an earlier extension running

**Found by** a tester, a model.

**How it showed.** Each variant was extended twice. Both commands exited with 0, and the first extensions ran on to their end.

**Cause.** They saw only each variant's newest job.

**Fix.** `sweep cancel` cancels every unfinished job of the sweep. `sweep stop` cuts the newest, and cancels an earlier extension that is unfinished and longer than the cut.

**Cost.** That extension's work is dropped.

**Left as it is.** The table shows a cancelled extension, and not its sealed base, and `sweep stop` passes over that variant. Falling back to the base would make a stop cut all other variants to the base's length, and a table mix lengths with no failure. Deleting the extension brings the base back.

**Test.** `TestEndingASweepLeavesNoEarlierExtensionRunning`, in `internal/api`.

# `--finish` succeeded and kept the old keys

**Found by** a tester, a model. Release 0.6.0 has it too.

**How it shows.** After a first step of `replace-keys` that failed half way, `--finish` exited with 0, though the old keys still counted.

**Cause.** It ended the step that had been cut short, in place of the one that was asked for.

**Fix.** Either step now fails if that is all that it did, and says what to do next.

**Cost.** None.

**Test.** `TestFinishingFailsIfItOnlyEndsAFirstStepThatWasCutShort`, in `internal/launch`.

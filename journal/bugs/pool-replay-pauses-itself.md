# `replay --pool` left its own job paused

**Found by** a tester, a model, in trying [the fix for its time limit](resumed-pool-replay-ignores-timeout.md), which caused it.

**How it showed.** The link dropped just after the command had paused its job to change the limit. Each later run waited on the paused job for ever.

**Cause.** A later run took that pause for the user's.

**Fix.** The replay's note says that the limit is being changed, from before the pause until the job is resumed.

**Cost.** None.

**Test.** `TestAReplayThatIsCutOffInItsOwnPauseResumesItsJob` starts from such a note, and failed without the fix. `scenarios/pool-replay-pauses-itself.py` cuts a real link.

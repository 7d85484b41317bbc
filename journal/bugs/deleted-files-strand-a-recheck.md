# A recheck could not end once two jobs of a chain were deleted

**Found by** a tester, a model. The third job's extension was never sealed, and a wrong seal was never disputed.

**Cause.** One rule kept the second job's votes for rechecks. Another dropped the first job's files, which those rechecks read.

**Fix.** [One rule](../what-a-job-needs.md) says both. A job that needs its votes needs its inputs, and kept files stay while they are such an input.

**Cost.** Those files count against their analyst's quota until the last job that rests on their reader is deleted.

**Tests.** `TestLives` and `TestADeletedJobKeepsWhatItsRecheckWouldRead`.

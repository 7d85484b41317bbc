# A reader's progress still falls when more is shared

**Found by** a tester, a model, in attacking [the fix for readers](bug-a-readers-progress-goes-backward.md). This bug is open.

**How it shows.** A colleague who was given a running sweep's variants one by one read 50%, 33% and 25%.

**Cause.** A reader's figure covers only their jobs, and starts again when they gain or lose one.

**What failed.** We first held it through each share. A colleague who had one far variant, and then the whole sweep, read 97% where its analyst read 24%. A true figure for the one job is higher than a true figure for all, so it must fall or be false. Only the whole set's figure would do neither, and that tells of jobs that are not shared.

**Tests.** `TestKnownBug_readers_progress_still_falls`, in `internal/pool`, is expected to fail. `TestAReaderWhoIsGivenAWholeSweepSeesItsProgress` guards against the false figure.

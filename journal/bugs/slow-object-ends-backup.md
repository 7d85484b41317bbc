# One object that was slow to read ended a backup

**Found by** the fix of [a backup from a distant bucket](backup-from-far-bucket-never-ends.md), as a lead, and then by a tester: an object of 54 MiB in a bucket that sends 10 Mbit/s.

**How it showed.** An object is read whole before any of it is sent, and the largest may take over four minutes. A command takes 30 s of silence for a fault. An export has the same flaw.

**Fix** (`api/prompt.go`). Every download holds its last 30 bytes back, and sends one after each 20 s of silence. So no format changes.

**Cost.** A command notices a leader whose disk hangs in mid-download after ten minutes, where it took 30 s.

**Test.** `TestADownloadIsNotSilentWhileOneObjectIsRead`, which failed without the fix. The tester's script passes for a backup and an export.

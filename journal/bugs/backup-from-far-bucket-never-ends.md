# No backup could be taken from a distant bucket with many tiny objects

**Found by** a tester of the operator's tools.

**How it showed.** With 650 inputs of 16 bytes, in a sound bucket that answers in 0.1 s, every backup failed after 30 s with "no answer in time".

**Cause.** A download sent nothing until it had 64 KiB, and a command takes 30 s of silence for a fault.

**Fix.** Every download sends what it has once that has waited 5 s and more comes. One object that takes over 30 s to read was [a second bug](slow-object-ends-backup.md).

**Cost.** A download that fails after its first 5 s ends with a broken connection, and not with the reason.

**Test.** `TestADownloadThatIsMadeSlowlyIsNotSilent`, which failed without the fix. The tester's script passes.

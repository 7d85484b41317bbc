# A replay filled the folder that wazero needs

**Found by** a tester, a model, in attacking the fix that caused it.

**How it shows.** With a small temporary folder, a chain's replay on wazero failed for lack of room.

**Cause.** Files that would never be read again took up to 8 GiB there, and wazero writes each step's code there too.

**Fix.** They take at most half of the free room, until one of them is really missed.

**Cost.** None.

**Test.** `TestFilesThatMayNeverBeReadLeaveHalfOfTheTemporaryFolder`, in `replay`.

# An agent never went round a cache that claimed too large a file

**Found by** a tester of the clients and the agent.

**How it showed.** With `--disk 50MiB`, and a cache that gave a kernel the length of 60 MiB, the agent gave back every lease and blamed its own cap.

**Cause.** A want of room counted as this machine's fault, though it rested on the cache's word for the size.

**Fix.** The gateway is asked next, and the cache is blamed only if that succeeds.

**Cost.** One more request when the cap really is too small.

**Test.** `TestAnOfficeCacheThatClaimsMoreThanTheDiskCapIsGoneRound`.

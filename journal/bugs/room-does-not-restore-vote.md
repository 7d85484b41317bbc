# A coordinator that gave up its vote for want of room needed a restart

**Found** by earlier work on full disks, and shown by the tester of known limits.

**How it showed.** It had no room for a snapshot while another coordinator was down. The leader lost its majority, and making room did not help.

**Cause.** It waited for a leader to admit it under a new id, and no leader could be elected without it.

**Fix.** If it hears no leader 5 s later, it goes on under its old id, as a restart would. Its disk was never in doubt.

**Cost.** While the disk stays full, the pool holds an election every few seconds.

**Test.** `TestAMemberTakesItsVoteBackIfNoLeaderIsLeftToAdmitIt`, in `internal/replica`.

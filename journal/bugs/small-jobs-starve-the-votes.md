# Thousands of small jobs leave a large fleet partly idle

**Found by** the project's own work. With 5,000 real agents, a vote took 6 s to be acknowledged, and the fleet was 38% busy.

**Cause.** Small jobs [cannot save votes](votes-fall-short-of-the-brief.md) by larger blocks, so the leader falls behind, and agents wait for it. On real processes, each log entry also waits for its own turn at the lock, behind all waiting clients.

**Fix.** A small job gets [larger pages](../larger-pages.md), and its blocks are sized by the whole line that it is in.

**Test.** `TestALineOfSmallJobsKeepsTheFleetBusy` charges a simulated leader for each vote, and counts the fleet's runs. 3,000 small jobs kept 29% of the fleet busy, and now keep over 80%. The simulator has no clients, so it shows only the first cause.

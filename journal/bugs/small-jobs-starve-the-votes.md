# Thousands of small jobs leave a large fleet partly idle

This bug is open. It needs work on speed. [The runs that found it](../a-real-day.md) tried two fixes, which gained little.

**Found by** the project's own work. With 5,000 real agents, a vote took 6 s to be acknowledged, and the fleet was 38% busy.

**Cause.** Small jobs [cannot save votes](votes-fall-short-of-the-brief.md) by larger blocks, so the leader falls behind, and agents wait for it. On real processes, each log entry also waits for its own turn at the lock, behind all waiting clients.

**A fix to try.** Apply all committed entries in one turn, and let one vote cover several pages.

**Test.** `TestKnownBug_small_jobs_starve_the_votes` charges a simulated leader for each vote, and counts the fleet's runs. One large job keeps over 80% of the fleet busy, and 3,000 small ones 29%. The simulator has no clients, so it shows only the first cause.

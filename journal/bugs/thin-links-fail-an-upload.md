# Thin links fail an upload

**Found by** a tester, a model, as a lead. This bug is open, and no fix has been tried.

**How it shows.** All links between three coordinators carried 40 kB a second. The submission of 4 MB failed after about a minute, with "the pool is unavailable". The tester once saw it never end. At 200 kB a second it took 64 s. If only the leader's link is thin, another takes over, and the upload ends.

**Cause.** The copies of the upload fill the link, which then dropped half of all packets. The log's heartbeats are lost with them, so each leader is unseated before its copies arrive. The next begins them again.

**A fix to try.** Slow the copies to a coordinator while its heartbeats are late.

**Test.** `scenarios/known-bug-thin-links-fail-an-upload.py` is expected to fail.

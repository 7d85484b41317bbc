# An upgrade lowers a study's progress

**Found by** a tester, a model, in attacking the fix that caused it. This bug is open.

**How it shows.** A study that was under way showed 67% on 0.6.0, and 34% under an upgraded leader.

**Cause.** The new figure [counts shards too](bug-a-studys-progress-goes-backward.md), and nothing holds the old one.

**A fix to try.** Show the old figure until the rules rise, and hold it then.

**Test.** None yet. The tester's script needs 0.6.0's programs.

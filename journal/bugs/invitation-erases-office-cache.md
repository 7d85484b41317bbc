# A group's invitation erased a member's office cache

**Found by** a tester, a model, as a lead that it had no time to try. The test below then showed it.

**How it showed.** A machine that joined a group then fetched every input over its office's link, in silence.

**Cause.** Each invitation replaced the cache, even with none.

**Fix.** An invitation that names no cache leaves it as it is.

**Cost.** An invitation can replace a cache, but not take it away. An agent goes round one that is gone, and tries it ever more rarely, down to once in ten minutes.

**Test.** `TestAMemberKeepsItsOfficesCacheUntilAnotherIsNamed`.

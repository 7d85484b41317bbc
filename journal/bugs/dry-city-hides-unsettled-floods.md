# Buildings that never flood hid floods that had not settled

**Found by** a tester who read [the fix for a good levee](good-levee-stops-study.md), which caused it.

**How it showed.** A town behind a topped levee stopped its study, as its floods were cut short at 12 hours. With $20 billion of buildings added on high ground, the study ran, and gave the town $2,336 a year. With 200 hours it loses $6,256.

**Cause.** Fast mode ignored a missing loss of under a millionth of the whole inventory's value.

**Fix.** It ignores the missing loss only if no building misses over a millionth of its own value.

**Cost.** A study whose levee is topped a few times in a million years may stop again, and ask for longer floods.

**Test.** `TestBuildingsThatNeverFloodHideNoUnsettledFlood` failed without the fix. The good levee's test still passes.

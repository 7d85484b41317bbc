# One vouched vote kept twelve owners from disputing an ordinary job

**Found by** the tester of [the fix for vouched jobs](volunteers-dispute-a-vouched-job.md), which caused it.

**How it showed.** Three machines with one fault sealed a job wrong, and one had been vouched for. The operator unvouched it and banned the others. Twelve sound owners gave another answer, and no dispute came.

**Cause.** That fix asked for 32 owners against a vouched vote in any job.

**Fix.** It is undone for jobs that did not ask for vouched votes.

**Cost.** Three volunteers can dispute such a job against a vouched vote, as in 0.4.0.

**Test.** `dispute-vouched.txt`, whose second job had no dispute before.

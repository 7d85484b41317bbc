# A pause gave a small job a risk budget

**Found by** a tester of the core, a model, in reading the code.

**How it showed.** A job with three slots for each shard should take three votes on every block. If its first vote came while it was paused, it could take two.

**Cause.** The budget is set at the first vote, from the slots that the job can count on, and a paused job had none.

**Fix.** A paused job counts on all slots that are connected.

**Cost.** None.

**Test.** `TestAPauseBeforeTheFirstVoteGivesNoRiskBudget`.

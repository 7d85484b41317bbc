# Search takes the truth for the lie

**Found by** a model, during work that was never released. Release 0.6.0 has it too.

**How it showed.** Two wrong machines can mislead the search for a shared bug, which then has the whole fleet run the same shards.

**Cause.** A search asks the liar and two others about a part of the block, and believes the first of those two. If that one is wrong, every sound machine seems to repeat the lie. Each vote counts the block again, so a very large fleet comes to a stand.

**Fix.** The block goes to 32 suspects at a time, and to one more for each that gets it wrong. The search ends once 16 more have got it right than wrong.

**Test.** `TestASearchThatTakesTheTruthForTheLieEnds`.

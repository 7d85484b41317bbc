# Search takes the truth for the lie

This bug is open, and no fix has been tried here.

**Found by** a model, during work that was never released. Release 0.6.0 has it too.

**How it shows.** Two wrong machines can mislead the search for a shared bug, which then has the whole fleet run the same shards.

**Cause.** A search asks the liar and two others about a part of the block, and believes the first of those two. If that one is wrong, every sound machine seems to repeat the lie. Each vote counts the block again, so a very large fleet comes to a stand.

**A fix to try.** Give the block to a few suspects at a time, and end the search once most get it right. The unreleased commit 9a120605 has such a fix.

**Test.** `TestKnownBug_search_takes_the_truth_for_the_lie`, in `internal/lab/fleetsim`, is expected to fail.

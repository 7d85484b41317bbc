# A fault search could take the truth for the lie

In [the sixth run of `surge`](../cells-on-many-hosts.md#surge), the fleet was 99% busy at 276,000 machines. A minute later it was 26% busy, and it stayed near 6% for the eight minutes until I ended the run. A new leader did not help.

**How I found it.** Over half of the leader's stepper went into counting the votes of blocks, for a few hundred votes a second. So some block had thousands. A follower's heap profile had 346,000 objects from leases to the *suspects* of a fault search, and the fleet has only 200 machines with a shared bug. I did not see the block itself.

**The cause.** A search narrows a lie down to a part of its block. It asks the liar and two others, and believes the first of those two. If the liar is right on that part and the other machine is wrong, the search takes the right answer for the lie. Every sound machine then repeats it, is a suspect, and is leased the whole block. Each vote counts the block again, so the cost grows as the square of the fleet. A rush of newcomers has many liars that are not yet caught, which makes this likelier. No wrong answer can come of it, since the ledger weighs only the votes.

| Option | Why, or why not |
|---|---|
| Wait for both of the others | Not built. Two liars still mislead it, and the second is there in case the first has gone. |
| End a search whose lie most machines repeat | Not built. In a small pool, most machines may really share a bug. |
| **Let the suspects' votes say** | A machine that gets the block right has no such bug. The block goes to 32 suspects at a time, and to one more for each that gets it wrong. The search ends once 16 more are right than wrong. |

`TestASearchThatTakesTheTruthForTheLieEnds` had 404 votes on one block from 400 machines before the fix. The next run at full size had no such collapse, but nor had the one before the bug showed.

In that collapse, `takeSlots` took most of the remaining time. It tries every long lease for every analyst who is short, and by then nearly every lease looked long. I left that, since it was in no profile of a pool that kept up.

**A wrong lead.** `tidepool fleet` said that 60% of the slots were busy while the stand-ins counted 99%, and I spent a quarter of an hour on a slowdown that did not exist. It counted one slot for each lease, though a block fills several. The metrics and the page's chart had the same figure. `TestALargeBlockCountsAsBusyInAllItsSlots` covers that.

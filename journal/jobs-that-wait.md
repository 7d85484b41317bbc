# Jobs that wait

## The problem

A job of 2 million shards got its 4,096 pages on every coordinator as soon as it was submitted, and on the leader its gaps and a sealer too: up to 1.8 MiB.
Each tick then went through all of them. With 60 analysts queueing 100 each, the leader of 0.3.0 held 9.6 GiB, lost 60% of its votes, and took 12 s to fail over.

## The options

| Option | Verdict |
|---|---|
| A state "queued" in the ledger, which a logged command ends | It needs a new rule, a new state for users, and a policy for who is let in. |
| Keep the first few jobs of each analyst at work | A few jobs that no machine can run would block all behind them. |
| Begin a job when an idle agent finds nothing else | An agent can decline for a dozen passing reasons, and each would begin one more job. |
| **Keep the first job of each kind** | Chosen. |

A *kind* is all that decides who may run a job that has never been leased: its analyst, group, memory, disk and assurance. Such jobs are alike to every agent.
So if the first finds no taker, neither would the second, and leaving it out changes no decision. When the first is cut, the next moves up at the next tick.

In the ledger, pages are made when one is first asked for. The leader's views ask sooner than the followers' commands do, so no rule may tell the difference.
Three did: the digest, the settled prefix, which would have been the whole job, and the budget of a recount.
A job that is pushed out of first place gives its pages back. Otherwise a thousand jobs of rising priority would each have kept theirs.

## The result

Three coordinators, a gateway and 600 stand-ins with shards of 0.2 s shared four cores of a busy machine. One job ran, in blocks of one shard.
Then 60 analysts queued 100 jobs each, of 2 million shards and 682 sums. Each column is one run, and rates are over 15 s.

| | The 6,000 are for a group with no machines | All can run, so 61 jobs share the fleet |
|---|---|---|
| Runs a second, before and after | 3,464 and 3,481 | 3,468 and 3,398, of all jobs |
| The leader's cores, before and after | 0.68 and 0.64 | 0.66 and 0.78 |
| The leader's growth; a follower's | 217 MiB; 135 | 976 MiB; 646 |
| From killing the leader to the next run, three times | 0.27 to 0.35 s | 0.42 to 0.57 s |

Both include what three more minutes of the running jobs' votes took. The fleet bounds that rate, not the leader, so the leader's cores are the keener figure.
In the first run 82 MiB of the leader's heap was the pages of the 61 jobs that were first of their kinds. I did not measure the two changes apart.

## What is left

A job that has begun costs what it did. So do the jobs of a sweep that runs abreast, which all begin at once, and extensions, which start with their bases' blocks.
Jobs that all differ in their memory limits are each a kind of their own. Pages that are made one by one would mend all but the extensions, and [now do](sealed-jobs-in-memory.md#jobs-that-have-begun).

## The losers' code

The design is 6564bff. The pages that were made at submission are in 9ee8d5f, and the other three options are in no commit.

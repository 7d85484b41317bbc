# Shards that may fail

Three bad rows among 2,000 failed a job three times over, since each attempt named only the lowest. At two million shards, one such case wastes a fleet's day. `may_fail = N` lets a job seal without up to N of them. The result must not depend on blocks, machines or order, and only a quorum may call a shard failed.

## Where the failures live

| Option | Why not |
|---|---|
| The ledger lists them, and cuts a failed block into the subtrees around the bad shard | Each failure costs more rounds of votes. Seals, extensions, stops, archives, audits and both replayers would each need a rule. |
| A hidden `concat` output of indices, with a neutral row for sums | No f64 is neutral for `min` and `max`, and a job whose shards all fail would show made-up numbers. |
| **The value lists them** | Chosen. |

A value now starts with its failed shards. So a vote, a keeper's word and the result hash all cover them, and a liar who invents or hides a failure has simply voted for a wrong value. The ledger gained one flag, and the dispatcher nothing. Only this design was built.

## One too many

A block cannot know how many shards failed before it. If a block with too many were an error, the shard that it named would depend on the cut. So such a block still has a value: the count, and its first N + 1 indices. Only a fold from shard 0 gives the verdict, and names the first shard that is one too many. The shards before it then make a job with a result, as they do with no allowance.

The pool already added up a job's first pages as they doubled, to find overflows early, and failed the job only once those were settled. Too many failures take that path. Such a job is tried each time its pages grow by an eighth, and at most twice a second.

No value holds a reason or a log, which would tie the result hash to the wording of messages. So a pool cannot show why a shard failed. `tidepool shard` runs it again.

## What was measured

All on two shared cores, with the kernel of the test vectors.

| Run | Result |
|---|---|
| `scenarios/bad-shards-among-liars.py` at 2,000,000 shards: 20 bad, 5 liars among 40 agents of one platform, and a coordinator killed | Sealed in 149 s and 4.0 runs a shard. It named exactly the 20, and replayed. |
| 2,000,000 shards, of which 100,007 is one too many | It failed there, with 117,152 accepted. |
| CPU time of `run` for 100,000 empty shards, the median of 15 by turns | 1.61 s before, 1.57 s after, and 1.65 s with 20 failures. Each ranged over about 0.25 s. |

## What was easy to miss

- The replayer for Node took a source that makes the wrong file for the reading shard's own failure. With an allowance, a forged export could then have passed. That is now an error of its own, with a vector.
- That replayer also runs the kernel as it was submitted, which has no limit on the depth of calls. It now asks the admitted kernel about that one failure, which costs such jobs a third run.
- A failed shard's kept file counts as empty, so crates and listings need no new case. A reader could take that for data, so it must have `may_fail` itself.

## Running just those cases

A shorter table would renumber the rows, and so change their seeds, and it would not serve a job without a table. `only_shards` maps each shard to the index that it runs as. That is one line in the sandbox.

## Where a shard trapped

Admission drops a kernel's names and moves its code, and the text of a failure is voted on. So the place of a trap is found apart: the command runs the kernel as submitted once more on wazero, which reads its names and DWARF lines. At first that was in the command's own process. But the kernel then lacks the steps around wazero's faults, and a crash would have cost the report of the failure, so it has a confined child.

# Where an overload waits

Since changed: catching a liar no longer holds the lock for long. See [long-steps](long-steps.md).

## The problem, and how we knew

With 40,000 agents on the servers' own machine, `tidepool job cancel` once got no answer in 3.6 s. We guessed at one long step under
the leader's lock: withdrawing 80,000 leases, or a rising quorum. So we logged every hold of that lock over 8 ms.

| Holder | Longest | In all, in one run of `tidelab bench calls` |
|---|---|---|
| Applying an entry, a cancel included | 73 ms | 4 s |
| A checkpoint | 131 ms | 2 s |
| Taking one gateway's frame | 292 ms | 33 s |

The guess was wrong. That run offers about 90,000 votes a second, and the machine could take 33,000. An overloaded gateway's frames grow to tens of
thousands of answers. Four gateways then held the lock in turn, and each entry needed it twice, so the log was applied slowly while it
filled to its limit of 32 MiB. A command joins the back of that queue. Folded subtrees were not counted towards the limit at all.

A rename in the middle of that job reproduced the time-out at once, and is now part of the benchmark.

## The options

| Option | Verdict |
|---|---|
| Let commands pass votes | Entries in Raft's log cannot be reordered, so votes would need a second queue before it. That is the gateways' job already. Not built. |
| Stop reading when the oldest entry is too old | A burst is taken in faster than it ages. Not built. |
| **Take frames 256 events at a time, count every entry, and allow 4 MiB** | The rest waits in the gateways, which slow their agents. |

4 MiB is four times what a disk of 100 MB/s has under way in a commit of 10 ms.

| `tidelab bench calls`, 13 busy cores, one run each | Before | After |
|---|---|---|
| A rename under overload, at worst | no answer in 3.6 s | 0.45 s |
| Votes a second | 33,200 | 34,200 |

## What else held the lock

With 130 jobs running, looking for pages to fold took 14% of the leader's time: it read every page of every job, 20 times a second.
A job now keeps a flag for each page, side by side.

## Left

- Catching a liar decodes every page that it voted in: about 0.1 s in a job of 2,000,000 shards, and 0.67 s at worst.
- Sweeps take 15% of the lock on a busy pool, since one job near its end makes them visit the whole fleet often.
- A job of up to 4,000 shards keeps every shard's value as a subtree, so each value goes through the log twice. Storing it once would
  change what an entry does, and coordinators of two versions must apply one log alike while they are upgraded in turn.
  Sixty analysts' small jobs on 40,000 agents therefore need a disk for each coordinator. With all three on one, commits took 1 to 2 s, and small jobs 78 shard times.

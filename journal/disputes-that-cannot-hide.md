# A dispute cannot hide, and a time-out loses no work

## When a job is marked

A sealed job was marked only when a block was overturned. Three liars sealed a job, one was banned, and three honest owners gave another answer.
To overturn two standing votes takes five, so nothing was marked. Now the sealed answer's votes are left out of the count: any quorum for another answer marks the job.
The price is that two trusted plotters who are drawn together can mark a sound job, as rarely as they can seal a wrong one. A false alarm costs a replay.

The rule that lets a small pool close a vote, when nobody else could add to it, opened the hole again from the other side. The two remaining liars were all
the owners that were left, so they closed the recheck at once, and honest owners who joined a moment later were never asked. The test of the whole story found it. Nobody waits for a recheck,
so a closing may no longer uphold a sealed answer.

## A deleted base

An extension holds its base's values but not its votes.

| Option | Verdict |
|---|---|
| Refuse to delete a base | Breaks scripts that extend and then tidy up. |
| Move the votes into the extension | Millions of blocks in one command, and which of two extensions gets them? |
| **Keep the base's votes, and call it deleted** | Chosen. Its result and settings go at once. Rechecks need no new code. |

## Asking the pool

A regulator has no account, so the result hash is the credential. A gateway could answer "it stands" by itself, so the pool signs the answer, with the
asker's nonce, under the key that is already in the export. A published list of disputed jobs would have needed no endpoint, but tells everyone who ran what.

A report is the analyst's own HTML, so the pool cannot edit its green badge. A banner above it would leave two claims on one page. The pool shows a notice instead.

## Time-outs

A job that ran out of time could have been paused, with a reason. But then `wait` would never end on a kernel that loops, which 0.2.0 promised that it does. So the job still
fails, and keeps its blocks as a screened job does. Resuming starts the dispatcher's work on it afresh, which also forgets who ran out of time.

## The losers' code

Commit 3b59861 marks a job only when a block is overturned. In 6b93a78 a closing can still uphold a sealed answer. The other options were never committed.

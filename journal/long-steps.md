# No long steps under the leader's lock

## The problem

One lock guards the ledger and the dispatcher, and every vote, lease and request needs it. Three things held it for seconds:

| Step, at worst | Held the lock for |
|---|---|
| Sealing a screened job of 2 million blocks (`BenchmarkSeal`) | 1.6 s, and its checkpoint 0.37 s |
| Banning a machine that had voted in every page of such a job (`BenchmarkBan`) | 1.2 s |
| `status`, behind 60 web pages, 400,000 workers and 200 waiting jobs (`BenchmarkStatusInACrowd`) | 1.5 s at the median |

All figures here are from a shared machine with more work than cores.

## Recounts

The work cannot be avoided: each block must be looked at once. It cannot move to a background goroutine either, since every coordinator must have the
same ledger at each entry. Working out a block's mark only when someone asks would still need a pass over the job before it is sealed.

So each command has a budget, and what it cannot afford stays in the job's record, for further commands that the leader logs one a tick. Small jobs fit
the budget and behave as before. The one danger is a seal on a block whose mark is out of date, so a job with recounts left cannot end.

The budget also paces the checkpoints. At five pages a tick the longest took 58 ms; at three, 34 to 55 ms. Reopening the largest job then takes 1,300 ticks,
which is far less than its runs do. The longest command took 20, 25 and 96 ms for a seal, and 34, 65 and 72 ms for a ban, in three runs each.

## Reads

A copy of the ledger for readers would double its memory. Counting standings as they change is harder than it looks, since one catch changes the standing of all an owner's workers.
Instead a long read lets go of the lock each millisecond, and long reads queue among themselves, so that a short one waits for one step and not for sixty.
Answers about every worker are reused for a second in large pools. `status` then took 11 ms at the median, 25 ms at the 99th percentile, and 47 ms at worst.

## The losers' code

Commit 3b59861 takes each of these steps whole, and 911ddc9 has the quicker pace of recounts. The other options were never committed.

## The steps that remain

- A ban, a catch or `tidepool seal` can call for millions of blocks to be counted again. Each command counts a few thousand, which takes up to 20 s for the largest job. The job cannot end meanwhile.
- Three steps are not divided. A stop moves its job's blocks, and the seal of an old screened job reads its votes back, each in 1 to 2 s for a million blocks. A catch or a ban first marks every sealed job that its worker voted in, which holds the pool up for about 2 s if those are 100,000.
- Requests go ahead of waiting votes, and a read of many jobs or workers lets go of the lock each millisecond.
- A new leader gives out no work until the gateways have reported their agents. It waits 0.5 s for a silent one, and at most 10 s for all.

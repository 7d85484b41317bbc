# Watching a pool

**The problem.** A change of leader erased the page's charts, each scrape walked the whole fleet, and a sweep's page had no results.

## Where the last day is kept

| Option | Verdict |
|---|---|
| Each coordinator samples its own ledger | Only the leader knows the fleet, and a restart still erases it. |
| Log a sample each minute, under a key made of its date | A wrong clock would overwrite the true day. |
| **Log a sample each minute, in a ring of 2,048 keys** | Chosen. It costs one small entry a minute, even on an idle pool. |

## What a scrape costs

Counters for each vote were ruled out, so the fleet's figures come from 1,024 agents at random. With 100,000 simulated agents a scrape holds the lock for about 4 ms, where the walk took 53 ms in steps of 1 ms (`go test ./internal/lab/fleetsim -v -run GaugesOf -gauged-agents 100000`). A scrape still visits each unfinished job, in such steps, and no job that has ended.

The first alert for an overload wanted the flag set half of the time. On a real leader that was stopped for five sixths of each two seconds, Prometheus saw it in only 40% of its samples, and the alert never fired. Scrapes succeed mostly in the good moments, so it now wants a quarter. One stall of six seconds can leave the flag set for 90 s, which is a seventh of the window. But that was over a quarter of a new leader's first five minutes, so the share is now taken over all leaders' samples.

The age of a backup was first noted when the pool had sent it. But the pool also sends one that lacks lost objects, so the command now says when it has saved a whole one.

## A sweep's table

| Option | Verdict |
|---|---|
| The page asks for each variant's outputs | That is 10,000 requests, and the summaries written again in JavaScript. |
| The leader sorts, and sends one page of rows | Each click would read every variant again, or need a cache on the leader. |
| **The leader sends the table, and the page sorts it** | Chosen. At 10,000 variants on two shared cores it showed 6.6 and 9.8 s after the browser was started, and sorted in 0.5 and 1.3 s (`go test -tags long ./internal/api -v -run SweepsPageHas -sweep-size 10000`). |

A cancelled extension could have been hidden in the set's row alone, but the command's table would then have contradicted the page. So the ledger gives its place back to the job that had it.

# Showing a pool that no one server sees

## The problem

With cells, the leader knows only its own machines. `fleet`, `estimate`, `worker list`, `doctor`, the metrics and the page would have shown a twelfth of a large pool. The page's charts also lasted only an hour, and began again with each leader.

## The fleet

| Option | Why, or why not |
|---|---|
| Each cell sends totals with its news | Not built. An estimate asks about one group and one size of memory, and a list about single workers. Owners cannot be added up from totals. |
| Each cell sends a row for each machine | Not built. That is about 2 MB from each coordinator of a pool of 400,000, whether or not anybody looks. |
| **The leader asks each holder, when somebody looks** (2a6e0c5e) | One question serves them all. A holder that does not answer is named, and its machines are left out. |

A survey first took steps of 1 ms. Under an overloaded leader of 170,000 agents, `fleet` then outlasted the client's patience. A step now takes a quarter of the time that it has waited (5d5d99af). That has not been timed at such a size.

Why a job waits, and its time left, still come from the first cell, which is a fair sample. It names a shortage only once the job has stood still in all cells.

## The last day

| Option | Why, or why not |
|---|---|
| Samples in the log | Not built. An idle pool would write for ever, and backups would carry charts. |
| The leader sends each sample | Not built. A coordinator that restarts would have a gap. |
| **Each coordinator asks the others for what it lacks** (c4c1cac0) | One rule covers a new leader, a restart and a new host. |

The day is lost if all coordinators stop at once, as the only one does in a small pool.

# Splitting the rules

## The problem

All the rules were one package. `Dispatcher` had 122 methods and `Ledger` 108, and the dispatcher used 46 of the
ledger's private names. Any line of tuning could have written to a replicated record. With the count of looks switched
off, every test still passed, because that count was two lines in the middle of the tuning.

## The options

| Option | Verdict |
|---|---|
| Two packages, with the records still embedded in `Job` and `Worker` | The smallest change, but `j.Accepted = 0` would still compile anywhere. |
| Hand out copies | Counting votes is bound by allocation, and the dispatcher reads a block for every vote. |
| An interface between the two | It would have one implementation, and its calls could not be inlined. |
| **Getters and small views, with `quorum` and `draw` on their own** | Chosen. |

`quorum` takes a slice of plain votes, which the ledger builds on its stack for each count. That costs a copy, and
buys a count that can be tested with no ledger at all.

The draw is an iterator. It counts a look before the dispatcher sees the agent, so the dispatcher can be as choosy as
it likes inside the loop and cannot forget to pay. A callback for "accept" would have done the same, but a choice of the
best of several does not fit one.

## How we knew that nothing changed

The rewrite was made by a program that used the type checker. The transcripts were untouched, and a simulated attack of 16
jobs gave the same runs a shard, to 14 decimal places, and the same 158 catches before and after.

## The limit

A getter such as `Order` returns a pointer into the record, so a determined caller could still write through it. A
coordinator that did would differ from its peers, which their digests show.

## The cost

`tidelab bench quick`, three times each in turn on a quiet machine: warm stretch was 2.106, 2.141 and 2.151 before, and 2.159, 2.114 and 2.130 after.

## The losers' code

Commit 714bf4f is the last with one package. The table's other three options were never committed.

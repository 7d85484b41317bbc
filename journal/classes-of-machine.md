# Classes of machine

## The problem

Track records and hunts assume that machines fail one by one. A bug in an engine or a processor is shared by a whole class,
whose machines all have clean records. With a fifth of 1,000 agents wrong on one shard of 5,000, 14 of 200 simulated jobs were
sealed wrong. A third vote only makes that five times as rare. Hunts need one catch, and one bad shard gives none if it is
its own class that checks it.

## The options

| Option | Verdict |
|---|---|
| Always ask for two classes | A fleet of 95% and 5% would run ten times as slowly. |
| Prefer the rare class, as far as it has room | Plotters can claim it. 80 in 40,000 are 4% of a class that has a twentieth, so their odds rise twenty times. |
| **A class under half may not confirm itself, and nobody is preferred** | Chosen. |

We expected the last to leave more of a job on one class than the second. It does not. If the small classes never meet
themselves and everyone is busy, each of their runs is on a block with the large class already, so the count is fixed by
capacity alone: 90% of the blocks rest on one class at 95 to 5, and 20% at 60 to 40. A preference only moves which vote comes first.

Leaving out the first voter's class does raise a plotter's odds, by up to twice. `pricing-the-looks.md` says who pays.

## Who knows the shares

The ledger does not know who is connected. We thought of logging a census, but then each change of it would recount
every open block. So the leader marks each vote with its class, and with whether that class was dominant. If the other classes leave, the next vote
carries the mark, and the block settles with no further command.

Slots are only claimed. Five plotters who claimed a new class and 1,000 slots each would have made the honest class a minority, and then
confirmed every block. For the shares, nobody counts as more than four times the median.

## What we got wrong

The first version stopped 7 of 3,000 small pools for good. In each, one or two fast liars were the whole of the other class,
so the honest answer could never have two classes. A vote may now be closed when every machine of the other classes has dissented
and they have at most two owners. One more pool in 20,000 then stuck, because newcomers of the first class were neither drawn nor
excused. They are now drawn.

A class is kept coarse on purpose. If it named the processor's model, an engine's bug would be confirmed by "another class".

Shares were first taken from the agents that a job draws from. For a job with large inputs that is its crew, which offices with caches fill first, so a
class with two fifths of the fleet confirmed itself there. They are now always taken from the whole fleet.

## The losers' code

Commit 3b59861 has no classes. The version that stopped small pools is b1d7bcb, and 53fa6a4 is the last to take shares from a crew. The table's other two options and the logged census were never committed.

# Vouched machines

## The problem

Counting owners fails when most of them lie. They outvote the honest, whose votes are then void, and the liars are trusted all the more.
No rule among equals can tell which side is which, so the operator has to say.

## The design

An answer with more vouched votes than all others needs only a second owner. Three choices were not obvious.

**A vouched vote never seals alone.** The consortium's own machines flip bits as often as anyone's.

**Vouched votes are counted by machine, not by owner.** They are likely to have one owner, and a faulty one must be outvoted by its
neighbours. The second *owner* is still needed, so no block rests on one.

**A crowd can overrule, unless the job asked for vouched votes.** With a single vouched machine that is faulty, nobody would ever second
it, and the block would go round the whole fleet. After 32 owners agree against it, it loses. If even a fifth of the volunteers are honest, one
of them is drawn before that 999 times in 1,000. A job with `vouched = true` waits instead, since its promise is that no number of volunteers can win.

## Waiting for the arbiter

If the dispatcher merely preferred vouched machines for disputes, a slow one would be replaced by a volunteer, and the liars would win
after all. If the ledger demanded one, a pool whose vouched machine was switched off would stop. So each vote records whether a vouched machine was at hand,
and a contested block waits only while the latest vote says so.

## What we got wrong

At first only votes that were cast while a machine was vouched for counted as vouched. A job on a real pool then waited for good: the operator
vouched for a machine that had already voted on some of its blocks, and a machine votes only once. Vouching now covers earlier votes too.

## The losers' code

In commit 050daed, vouching does not cover earlier votes. The two other ways to wait for an arbiter were never committed.

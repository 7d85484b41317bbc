# Owners' accounts

## The problem

A catch ended the streaks of all the owner's workers, and added ten blocks to the streak that they needed, for ever. That suits a
volunteer who burns identities. But an office of 8,000 machines has 16 faulty ones, so it was a fifth of the fleet that was hardly
ever trusted. A returned lease also cost a block of the streak.

## The options

| Option | Verdict |
|---|---|
| Catches for each enrolled machine | An owner with a large invitation could enrol idle identities to thin its record. |
| Penalties that fade with time | Waiting is free, and the leader's clock would decide who is trusted. |
| A statistical test of the owner's rate against the fleet's | It needs floating point, on which coordinators may differ, and nobody could explain a verdict. |
| **A debt that confirmed blocks pay off** | Chosen. It is two integers, and only honest work moves it. |

A catch costs 2,000 blocks, and fewer when the whole fleet is often wrong, so that a bug of one class does not put every office in debt.
Credit is bounded by the number of machines: a hunt convicts a whole office's faulty machines within minutes, which must not look like a
plot. An owner with one machine can save nothing, so its record is written only after a catch.

## Returned leases

They cost standing so that nobody could leaf through leases for a friend's block. That reason had gone when draws began to count
their looks: a plotter who is always idle is no likelier to be looked at. We deleted the rule. The `fish` tactics, which do just
that, are among those that `docs/trust.md` measures.

## The losers' code

Commit 3b59861 has the old penalty, and charges for returned leases. The table's other three options were never committed.

## One invitation for many owners

`--owner-each` gives each machine that joins an owner of its own, which saves an invitation for each machine of a trial or a stand-in fleet. Every rule above counts owners, so whoever holds such an invitation can be a whole quorum. That is why it is off by default.

## The rules in detail

These are the details behind [the manual](../docs/trust.md#how-a-block-is-decided), as of release 0.8.0. An owner's name counts whatever its case or spacing.

An `--owner-each` invitation makes an owner of each machine, and whoever holds it may be all of them. So an answer that only its machines have given is confirmed from outside it, if anyone else can be asked and it has at most a quarter of the draws.
Nor are two such invitations asked for all the votes of a quorum of three, or of the larger one that a dissent calls for. They can still give a quorum of two.
They can also win if a vote on their block becomes void, or if they keep work that an earlier leader gave them or that they were given twice.
A larger one can be a whole quorum. Machines only claim their size, so that may take just over a twentieth of them: keep `--uses` low.

If a block is overturned, the catches on it are lifted. If all who outvoted a worker are banned, it may vote again at once, but its old votes stay void. Third and fourth votes count towards trust, so a newcomer can earn it in idle time.

Most wrong answers come from bad hardware. A caught worker goes on probation, where it is given blocks whose answers are known while a job is running.
After 500 right shards in a row it votes again, as a novice. A wrong one starts the count again, and each further catch doubles it.

A catch also counts against the worker's owner, who works it off with up to 2,000 confirmed blocks. An office saves up for its ordinary faults.
An owner who cannot pay loses the trust of all its workers, and each unpaid catch adds 10 blocks to what they need to regain it, up to 110.

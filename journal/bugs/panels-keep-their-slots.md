# Panels keep their slots

This bug is open.

**Found by** a tester, a model, in [timing a large job beside small ones](../panels.md#what-a-tester-found).

**How it shows.** A panel is meant to use only slots that would idle. But a job that comes after it can lack up to a quarter of the fleet, until the small jobs' shards end. In simulation, a large job beside four small ones of long shards took 28 s in place of 22.

**Cause.** A seat is an ordinary lease, and nothing cancels it but its panel's quorum.

**Why seats are not simply cancelled.** Colluders who hold a panel's quorum answer at once, so the panel has had its whole risk before any later job comes. A block that then takes an ordinary first vote has the risk of three votes as well.
With 800 colluders in 40,000 the two come to 1.7e-4, where [three votes alone](../panels.md#the-odds) have 1.1e-4. These were weighed on paper.

| Rule | Why not |
|---|---|
| Keep one seat, at random. Its vote needs four confirmers. | A silent seat cannot be told from a long shard, so it must be copied. That copy is an ordinary first vote, on the fastest machine to be found. |
| Keep a quorum of seats | Once one of them pauses, the others are copied in the same way. |
| Keep the smallest panel that the rules allow | It is safe, but frees only 6 seats of 16, or 13 of 28. |

**A fix to try.** Give the block's next first vote a ticket that needs four confirmers, as a seat's does, and that counts towards no panel. That is a new rule in the ledger, and it must hold through a change of leader.

**Test.** `TestKnownBug_panels_keep_their_slots`, in `internal/pool`, is expected to fail.

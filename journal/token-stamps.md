# Which token counts after a restore

This is the design of release 0.7.0. [Lapsing rights](lapsing-rights.md) have replaced it.

[The first list of revocations](bugs/restore-revives-revoked-tokens.md) had each account's ended tokens, and counted only in a later epoch. Testers found four holes in it. Three rules replaced that.

1. Each change of a token has a stamp: its date, or one more than the last stamp. The later stamp counts, and a revocation wins a tie.
2. A leader heeds any signed list, whatever the epoch, and in a halt too. If its history has the list's last change, it repeats a ban only of a machine whose record it has lost.
3. The ledger carries what it has no account or invitation for. So its own list can replace any that it has heeded.

| Option | Why not, or why |
|---|---|
| Keep the ended tokens, and carry them along | It takes up to 8 KB an account, and knows nothing of what an earlier release replaced. |
| A gateway keeps a list for each epoch | Every new leader would repeat bans that have since been lifted. |
| **Stamps** | Chosen. They take 8 bytes an account. An earlier release's audit log gives the stamps of its tokens. |

A repeated token keeps its stamp, so no clock can make it outrank the change that ended it. Clocks decide only between changes that were made on two sides of a restore, each unaware of the other.

**Cost.** Gateways and keepers hold the hash of every token but the founding one. An upgraded pool reads its audit log for each list until it has stored the stamps. If two lists together end every operator, the pool keeps those that it has.

# An old backup's drill refuses a gateway

**Found by** a model, in reading what [a fix](drill-refuses-its-own-gateway.md) had left. This bug is open.

**How it shows.** A drill of a backup from before release 0.7.0 cannot be reached through a gateway that has a revoked one's name. Take a new backup, or give that gateway another name.

**Cause.** Such a backup does not say whose keys it had, so the drill cannot tell itself from a real restore.

**What was weighed.** The first key and the certificates have no date. A seal under an unknown key, or another founding token, also shows in a real pool that was once restored under new keys. Keys that release 0.7.0 has made could say so, but earlier servers can run a pool with them too. A wrong guess would let a stolen gateway back in, so none is made.

[Ending every right](../lapsing-rights.md) does not help, since a gateway's revocation is no right, and a restore keeps it.

**Test.** `scenarios/known-bug-old-backups-drill-refuses-a-gateway.py` is expected to fail.

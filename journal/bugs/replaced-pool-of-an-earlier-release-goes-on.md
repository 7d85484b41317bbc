# A replaced pool of an earlier release goes on

This bug is open.

**Found by** a model, in reading what [a fix](gateway-follows-replaced-pool.md) had left. Real processes of 0.5.0 and 0.6.0 both show it.

**How it shows.** A pool is down while this release restores it on other hosts. It comes back on its own programs, and confirms jobs, though the restored pool calls it. If it is upgraded first, it halts. A tester, a model, showed that it does not if release 0.6.0 made the restore, though every host has been upgraded since.

**Cause.** Those releases ignore the call. They halt only on a receipt, which they take from a client, a gateway or a keeper, and not from a coordinator. And their restores forget the old addresses once they serve, so no upgrade can know whom to call.

**What was tried.** A gateway shows its receipt to every leader that it meets. So the restored pool's gateway was given the old coordinator's address too. That halted a pool of 0.6.0 in both of two runs, and a pool of 0.5.0 in neither. It was not built in: a receipt does not say which restore it is from, so the gateway of a [restore that was given up](given-up-restore-halts-the-chosen-pool.md) would then halt the chosen pool too.

**Why it stays.** The restored pool's leader could pose as a gateway, and show its receipt to coordinators of earlier releases. By the runs above, that would halt only a pool of 0.6.0, and only one whose addresses the restore has kept. No program older than 0.7.0 may run beside this one any more, so it was not built. Upgrade or empty the old hosts before they start.

**Test.** `scenarios/known-bug-replaced-pool-of-an-earlier-release-goes-on.py` is expected to fail.

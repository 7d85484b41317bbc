# A lifted ban returns in mid-upgrade

This bug is open.

**Found by** a model, in reading what [a fix](late-gateway-undoes-an-unban.md) had left. Real processes then showed it.

**How it shows.** While a coordinator still runs an earlier release, the pool is rolled back past a ban, and repeats it. `worker unban` succeeds, and the pool at once bans the machine again. Lift the ban once every coordinator is upgraded. A restore did not show it, since the restored pool started the new rules at once, with a coordinator down too.

**Cause.** Before version 6 of the rules a lifted ban gets no stamp. Nor can the ledger carry a gateway's list, so the gateway keeps showing the one with the ban.

**Why it stays.** The earlier rules have no room for a stamp, so the leader would have to find one in the words of the audit log. That was not built. A mistake there would let a banned machine in, while this one only keeps a machine out.

**Test.** `scenarios/known-bug-lifted-ban-returns-in-mid-upgrade.py` is expected to fail.

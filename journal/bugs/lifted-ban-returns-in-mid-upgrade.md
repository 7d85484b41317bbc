# A lifted ban returns in mid-upgrade

**Found by** a model, in reading what [a fix](late-gateway-undoes-an-unban.md) had left. Real processes then showed it.

**How it showed.** While a coordinator still runs an earlier release, the pool is rolled back past a ban, and repeats it. `worker unban` succeeds, and the pool at once bans the machine again. Lift the ban once every coordinator is upgraded. A restore did not show it, since the restored pool started the new rules at once, with a coordinator down too.

**Cause.** Before version 6 of the rules a lifted ban gets no stamp. Nor can the ledger carry a gateway's list, so the gateway keeps showing the one with the ban.

**Fix.** A leader's own list now always replaces one that it has heeded, so no list is heeded twice. Nor can the releases with those rules run beside this one any more.

**Cost.** None.

**Test.** Its scenario needed a coordinator of release 0.5.0, and has gone. `TestAGatewayThatWasOffUndoesNoLaterPardon`, in `internal/node`, and [the random test of rights](../lapsing-rights.md) check that a pardon lasts.

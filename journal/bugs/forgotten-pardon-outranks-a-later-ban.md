# A forgotten pardon outranks a later ban

Part of this bug is open.

**Found by** a tester, a model, in trying [an earlier fix](second-restore-lifts-a-later-ban.md).

**How it shows.** A ban is lifted while the clock is ahead. A backup from before that is restored, the machine is banned, and a backup that has the pardon is restored. The machine is let in. Sending `worker unban` 90 times did the same with a right clock.

**Cause.** A restored pool takes over the stamps of a list's bans, and not those of its pardons. So it stamps the next ban with the bare time, which is below the pardon's. That earlier fix also stamped each needless `unban`, a second later than the last.

**Fix.** Lifting no ban gets no stamp.

**What stays.** The pardon's stamp can still be ahead, by the clock or by many bans and pardons in a few seconds. The ledger could carry such stamps as it does those of tokens. That was not tried.

**Tests.** `TestOnlyAPardonOfABannedMachineIsStamped`, in `internal/pool/ledger`. `scenarios/known-bug-forgotten-pardon-outranks-a-later-ban.py` fails on what stays.

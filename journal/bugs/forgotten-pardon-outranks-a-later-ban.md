# A forgotten pardon outranks a later ban

**Found by** a tester, a model, in trying [an earlier fix](second-restore-lifts-a-later-ban.md).

**How it showed.** A ban is lifted while the clock is ahead. A backup from before that is restored, the machine is banned, and a backup that has the pardon is restored. The machine is let in. Sending `worker unban` 90 times did the same with a right clock.

**Cause.** A restored pool takes over the stamps of a list's bans, and not those of its pardons. So it stamps the next ban with the bare time, which is below the pardon's. That earlier fix also stamped each needless `unban`, a second later than the last.

**First fix.** Lifting no ban got no stamp. The stamp of a real pardon could still be ahead.

**Fix.** A restore [ends every pardon](../lapsing-rights.md), and no clock decides between a pardon and a ban.

**Cost.** After a restore, the operator confirms each machine whose ban had been lifted.

**Test.** `scenarios/forgotten-pardon-outranks-a-later-ban.py`.

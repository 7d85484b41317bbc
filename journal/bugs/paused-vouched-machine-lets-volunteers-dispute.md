# Volunteers disputed a vouched job while its vouched machine was paused

**Found by** the tester of the fixes to small pools and vouched votes, as the rest of [volunteers-dispute-a-vouched-job](volunteers-dispute-a-vouched-job.md).

**How it showed.** The old vouched machine was banned while its successor was paused for 30 s. Three volunteers who were wrong alike got a sound job disputed for good.

**Cause.** A vouched machine counted as gone 10 s after it last offered a slot, and a new leader knew only those that had connected to it.

**Fix.** The recheck waits for any vouched worker that counts as one of the pool, as owners do: until it leaves, is banned or caught, or has been away for three days.

Reading the same rule showed two more faults, which transcripts confirmed.

- Dissents from before the ban said that no other vouched machine was there. If one had been added since, the ban disputed the job at once. It now waits for that machine, and is counted again if that one goes too.
- If three volunteers had agreed with the banned machine, nobody was asked again, so a wrong seal stood. Two new votes are now asked for, however many there were.

**Cost.** A vouched machine that is gone for good delays a dispute by three days, unless the operator bans or unvouches it. `check-seal` shows the doubt meanwhile.

**Tests.** `vouched-machine-away.txt`, `vouched-machine-replaced.txt`, `vouched-recheck-has-witnesses.txt`, and `scenarios/paused-vouched-machine-lets-volunteers-dispute.py` on real processes.
In `dispute-vouched.txt`, job 1 is now disputed only once its last vouched machine is gone.

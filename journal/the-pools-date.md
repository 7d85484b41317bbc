# The pool's date

**The problem.** The leader dated seals, invitations and the audit log by its own clock. A tester, a model, set one of three coordinators 30 days ahead and made it lead. Its seal was dated 30 days ahead for ever, and that week's invitations had expired.

| Option | Verdict |
|---|---|
| Followers refuse a seal whose date they doubt | Apply would depend on a clock, and sealing would stop while clocks disagree. |
| A leader with an odd clock hands over | It seals until it has done so, and with one coordinator down there may be nobody to take over. |
| Never go back before the last logged date | One wrong date that got in would hold until it came true. |
| **Each greeting carries the sender's clock, and the leader takes the median** | Chosen. It needs no round trip and no log entry. |

A reading is kept with the monotonic time at which it was heard. So it stays true if the leader's own clock jumps, and after its sender has gone down.
A leader within a minute of the median uses its own clock, so a sound pool behaves as before.

Two clocks have no majority. That happens only if a leader has restarted while the third was down, or while that one still runs 0.7.0. The earlier date then counts, since both agree that it has passed. If it is over a minute before the last logged date, the later one counts. That is right for one wrong clock in either direction, unless it is behind by less than the pool was idle.

**What it does not cover.** Certificates go by each host's own clock. A pool of one coordinator has only its own.

**Tests.** `TestAMinorityOfWrongClocksDoesNotMoveTheDate` tries 2,000 seeds, and `scenarios/one-wrong-clock-dates-the-seals.py` real processes.

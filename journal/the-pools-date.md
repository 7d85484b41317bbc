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

**When most clocks were wrong.** Every use of a stored date was then read for what it does once they are put right.

| Dated by wrong clocks | What happened | Now |
|---|---|---|
| A certificate, ahead | It was kept until its date came, and curl refused it as too young. | It is due for renewal, and an earlier one may replace it. The leader renews by the pool's date. |
| An invitation, ahead | It lasted as much longer. | Each minute's sample takes a minute off it. To date it anew would lose all invitations whenever the clocks were wrongly behind. |
| A web session, ahead | The same | It ends. |
| A leader's reckoning of checks | Every later seal was overdue at once, until the next leader. | It allows for dates that were set back. |
| A server's fault, ahead | Its warning stayed. | It counts only within a week of its date. |
| An engine's fault, or an object in doubt, ahead | The engine is avoided, and the object kept, for longer. | Unchanged, since that is the safe side. |
| An invitation, an engine's fault or an object in doubt, behind | Its time ends early. | Unchanged: nothing tells it from one that is really old. |

A node that is over 90 days out is cut off, so its clock never came in a greeting. `doctor` therefore asks a silent coordinator for the `Date` of any answer, and a gateway says when expired certificates keep it from all coordinators.

**What it does not cover.** A seal is signed, so it keeps its date. A pool of one coordinator has only its own clock, which `doctor` compares with the operator's.

**Tests.** `TestAMinorityOfWrongClocksDoesNotMoveTheDate` tries 2,000 seeds, and `scenarios/one-wrong-clock-dates-the-seals.py` and `pool-recovers-from-wrong-clocks.py` real processes.

# Rechecks stalled new work

When the fleet turned noisy, every sealed block that rested on two votes was reopened. An agent runs what it was drawn for before any fresh work, so new jobs stopped for a time that grew with the pool's history.

| Option | What came of it |
|---|---|
| Put rechecks in the agents' idle lines, as checks are | Not built. A pool that is always busy would never end a doubt, and a recheck needs the rescues and closings of an ordinary task. |
| Bound the open rechecks to an eighth of the slots (commit ff7005e3) | Small jobs were quick again. But a task spends most of its time in its agent's line, so rechecks got far less than an eighth: in the simulator they took 17.5 minutes, and ended only after the large job did. |
| **Admit them as fast as an eighth of the fleet can run them** | They took 4.3 minutes. A small job took at most 1.4 s, where it had taken 63 s without any bound, and 1.3 s on a calm pool. |

The draws are untouched, and only their time is put off. So colluders gain nothing by being idle. A contested block waits in no line, and a job that waits for a recheck adds its own share.
The same pacing keeps a large job that is being sealed, or whose blocks a catch has reopened, from stopping the others.

**A second cause.** With the new pacing, one small job still took 9 s in place of 1. A sealed job has no uncut shards, so beside one running job it counted as being in its head start.
An agent whose line began with a recheck then took fresh work for minutes, and all that was behind the recheck waited. Only a running job has a head start now.

On a real pool of 200 stand-in machines with 124,000 sealed shards, a job of ten shards took 1.0 s before the wrong answers began, and at most 3.6 s after.
`TestRechecksLeaveMostOfABusyPoolToNewJobs` shows the bug in the simulator.

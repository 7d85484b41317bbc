# A leader whose state differs can answer

A part of this bug is open.

**Found** by earlier work, on [comparing states](../comparing-states.md).

**How it showed.** It was read from the design. A leader whose state differs answers until a sample shows it. With two that differ and the third down, both went on for good.

**Cause.** States are compared after the fact, and only a majority's verdict stopped a coordinator.

**Fix.** The second half is mended. A leader that a peer contradicts, and that no majority confirms, refuses analysts and checks of seals. Operators are still served. It takes no more samples while a voter is away, so that one can settle the matter when it is back.

The first half is mended for the answer that matters most. A leader with a planted flip gave `wait` a wrong result hash. Now `status`, `job list` and `check-seal` show a hash only if the job's signed seal bears it out. If not, the leader refuses, and has that job's record in the next digest, even in an idle pool. It is then outvoted and rebuilt.

**A wider fix that was tried.** Each read of a job logged a digest with that job's record in it, and waited until a majority had the same. That also caught the planted flip. But a `status` took 9.4 ms where it had taken 2.6, and 36 ms for 10 with twenty readers (one run, 2,000 agents, three cores). Every read became a synced write and a digest under each coordinator's lock, so polling would use up the space that a full disk keeps for `job delete`. And it does not close the bug: a list cannot be in one digest, and the answer is built after it, by one server alone. It was dropped.

**The fix for progress and disputes.** `status`, `wait`, `job list` and `check-seal` now ask for [a second opinion](../second-opinions.md). The leader sends its followers a hash of the state, counts, assurance and dispute of each job and set that it is going to show.
It answers once one has the same for that entry of the log. If one contradicts it and none agrees, it refuses, and has the states compared.

**What stays.**

- Names, readers, machines and the count of shards in a recheck are in no such hash. They can be wrong until a sample shows it.
- If no follower answers within a second, the answer goes out unconfirmed. To refuse it would turn a slow follower into an outage. A pool of one coordinator has nobody to ask.
- One server builds the answer and encrypts it, so a bit that flips after the check reaches the client. Only a client that compared two answers could see that.

**Cost.** One faulty coordinator and one that is down stop analysts' requests. Showing a sealed job checks one more signature. Showing any job takes one more round trip between coordinators, and up to a second if all followers lag.

**Tests.** `TestALeaderShowsNoResultHashThatItMisremembers` and `TestALeaderShowsNoProgressThatItMiscounts` in `internal/launch` plant the flips. `TestLives` holds that a sound follower contradicts nothing true, and all that is false. `TestTwoThatDisagreeWaitForTheThirdToSettleIt` in `internal/replica` shows the doubt. `TestKnownBug_differing_coordinator_answers` fails on what stays.

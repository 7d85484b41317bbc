# A leader whose state differs can answer

Open.

**Found** by earlier work, on [comparing states](comparing-states.md).

**How it showed.** It was read from the design. A leader whose state differs answers until a sample shows it. With two that differ and the third down, both went on for good.

**Cause.** States are compared after the fact, and only a majority's verdict stopped a coordinator.

**Fix.** The second half is mended. A leader that a peer contradicts, and that no majority confirms, refuses analysts and checks of seals. Operators are still served. It takes no more samples while a voter is away, so that one can settle the matter when it is back.

The first half is mended for the answer that matters most. A leader with a planted flip gave `wait` a wrong result hash. Now `status`, `job list` and `check-seal` show a hash only if the job's signed seal bears it out. If not, the leader refuses, and has that job's record in the next digest, even in an idle pool. It is then outvoted and rebuilt.

**A wider fix that was tried.** Each read of a job logged a digest with that job's record in it, and waited until a majority had the same. That also caught the planted flip. But a `status` took 9.4 ms where it had taken 2.6, and 36 ms for 10 with twenty readers (one run, 2,000 agents, three cores). Every read became a synced write and a digest under each coordinator's lock, so polling would use up the space that a full disk keeps for `job delete`. And it does not close the bug: a list cannot be in one digest, and the answer is built after it, by one server alone. It was dropped.

**What stays, and why no server can mend it.** Any other field, such as a job's progress or its dispute, can be wrong until a sample shows it. Whatever the coordinators check, one server then builds the answer and encrypts it. A bit that flips there after the last check reaches the client, so each further check only narrows the gap. Closing it takes a client that compares the answers of two coordinators for the same entry of the log. Followers serve no reads, and a browser or `curl` would compare nothing. The pool promises to survive crashes and lost disks, and a coordinator that computes wrongly is neither.

**Cost.** One faulty coordinator and one that is down now stop analysts' requests. Showing a sealed job checks one more signature.

**Test.** `TestALeaderShowsNoResultHashThatItMisremembers` in `internal/launch` plants the flip. `TestTwoThatDisagreeWaitForTheThirdToSettleIt` in `internal/replica` shows the doubt. The API's refusal has no test of its own. `TestKnownBug_differing_coordinator_answers` fails on what stays.

# A replaced host shut the real voter out

**Found** by a tester, a model.

**How it showed.** A coordinator's old host was running again. While the real one rebooted, the leader admitted the old host as a learner under its name, and then died. The real one came back, was never greeted, and the pool had no leader until the old host was stopped.

**Cause.** Of two processes with one name, the one that was being heard kept it unless it had no seat at all. A learner has one.

**Fix.** A sound voter takes its name back from a learner. The leader then moves the seat's address back, and drops the learner.

**Cost.** If a coordinator's old host returns intact before its new one votes, the old one has the seat until it is stopped.

**Test.** `TestAVoterTakesItsNameBackFromALearner`, in `internal/replica`, and the tester's script.

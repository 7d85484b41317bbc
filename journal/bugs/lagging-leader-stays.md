# A leader with lagging links kept its place

**Found** by earlier work on fail-over, and shown by the tester of known limits.

**How it showed.** With 0.2 s of lag each way on the leader's links, it stayed, and every command failed.

**Cause.** Lag that heartbeats survive was no reason to hand over.

**Fix.** Hellos time the round trips, and say how far their sender is from a majority. A leader steps down if for 5 s it is 0.14 s more than twice as far as another. It then does not offer itself for ten minutes, so a load that fills each leader's link cannot send the lead round in circles.

The first version handed over to a chosen successor. With over 0.6 s of round trip, Raft gave that transfer up before it was done, and `TestFailOverFromALaggingLeader` found writes pausing for 2.9 s.

**Cost.** A pool whose load keeps 0.14 s of queue on the leader's link may change its leader once for each coordinator in ten minutes.

**Test.** `TestALeaderThatIsFarFromTheRestStepsDown`, in `internal/replica`.

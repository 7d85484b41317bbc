# A minute after a change of leader, agents dropped long shards, and the job hung

**Found by** a tester who checked a record of requests under faults. 0.4.0 has it too.

**How it showed.** Two jobs had first shards of over a minute, and the leader was killed or drained. A minute later all agents stopped one job's shards.
It had no run after 12 minutes, while `doctor` said that all was well. A sealed job's recheck hung in the same way.

**Cause.** A gateway ends a job that its new leader has not mentioned within a minute, and the agents then forget its leases. The leader mentioned
jobs that had a sealer, or for which it gave a lease, but not those whose leases it took over. It counted those slots as busy for good.

**Fix.** The leader tells the gateways of each job whose lease an attaching agent keeps.

**Cost.** None.

**Test.** `TestAGatewayIsToldOfEveryJobWhoseLeasesGoOn` failed without the fix, for a new leader and for a new link. The tester's script passes, with `--recheck` too.

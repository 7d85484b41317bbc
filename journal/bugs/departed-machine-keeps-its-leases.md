# A machine that had gone kept its leases

**How it showed.** In [a simulated surge](../surge-in-the-simulator.md), a block waited for over 100 s for a machine whose connection had ended.

**Cause.** Only a straggler check took such leases away. Those checks go round all of a job's blocks, and get only the time that votes leave. On a busy leader, and most of all on a new one, a round took minutes.
The simulator's own rule hid most cases, since it did not count the time in which the checks had given way.

**Fix.** The machines that have gone with leases have a list of their own. Each is looked at once a second, and is visited if the straggler checks are over a round late. That goes on however busy the leader is, at up to 20,000 machines a second.
The simulator's rule no longer excuses a busy leader.

**Test.** `TestABusyLeaderTakesLeasesFromMachinesThatHaveGone`, in `fleetsim`. Without the fix, a block there waits for 131 s.

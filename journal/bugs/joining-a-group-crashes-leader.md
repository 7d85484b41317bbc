# A member that joined a group crashed the leader

**Found by** a tester who recorded clients' requests, also in 0.4.0.

**How it showed.** A machine ran `join` with a group's invitation while its gateway still held its old, dropped connection. When that ended, the leader panicked. If others of the group were connected, one of them got no more of its work.

**Cause.** A machine entered its group's roster when it connected, and left it when it disconnected, each by the group that it had at that moment.

**Fix.** A machine notes whether it is on that roster, and enters it as soon as it has a group.

**Cost.** None. That `join` is still refused as a clone until the old connection has ended, and then works.

**Test.** `TestAMachineMayJoinAGroupWhileItIsConnected`, which panicked without the fix.

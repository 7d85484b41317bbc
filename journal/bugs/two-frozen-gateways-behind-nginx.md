# Behind nginx, two frozen gateways of three refused every change

**Found by** a tester, a model, as a lead that it had no time to try. A pool behind the guide's lines then showed it.

**How it showed.** `submit` and `job label` failed after 2.1 s with "no answer in time", while `status` worked.

**Cause.** nginx took a second for each frozen gateway, so the first try gave up just before its tunnel opened. A change was not tried again unless as much time was left as the last try had taken. A pool with one gateway half a second away went the same way.

**Fix.** A try that never got its connection does not count as slow, so the next one takes that connection.

**Cost.** If a pool's only gateway is frozen, a change is refused after 3.6 s, where it was refused after 2.

**Test.** `TestAChangeUsesAConnectionThatOpensLate`.

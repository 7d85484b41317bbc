# A replaced host that booted again took its successor's link

**Found by** a tester of the operator's tools, a model, on this release's code.

**How it showed.** c1 was moved to a new host, and the old one was repaired. A gateway that restarted linked to the old one about every other time. It then served nobody while the real c1 led.

**Cause.** A gateway kept one link for each name, so that it would not link to one coordinator under two addresses.

**Fix.** It keeps one for each process, which it tells by the key that a coordinator makes as it starts.

**Cost.** An idle link to the old host.

**Test.** `TestAReplacedHostKeepsNoLinkFromItsSuccessor`.

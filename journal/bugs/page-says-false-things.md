# The web page said false things

The tester of the web page found these in Chromium. A button's failure stayed as "the pool is unavailable" after the outage, and for the next person who signed in, while a real doubt was wiped by going back. A slow preview blanked a job's page. Health left out a dead gateway. An extension showed 0.00 runs a shard and 4,001 shards a second, and a slow pool showed a rate of 0.

**Cause.** One notice held errors of every kind without saying whose they were. The page awaited its outputs before it drew anything. Only the command `doctor` dialled the gateways. Work that a job had taken over counted as new.

**Fix.** A failure names its button and its job, and says whether it was refused or is in doubt. A doubt outlives the view, and no failure outlives the session. The page draws without outputs that take over 1.5 s. `tidepool web` adds the checks of its config's gateways to the diagnosis. Inherited shards are left out of the rate, which has two digits when it is small, and a job that took over work shows no runs a shard. A name of only spaces gives way to the id, and a dispute names its source.

Typed text now moves with its form, and a state's link searches for it. A coordinator's port is never broken over two lines. A report's axis has room for a currency with no symbol.

A page that was opened at a gateway still showed no dead one, since the pool had no list of them (page-at-a-gateway-hides-a-dead-one). The ledger now notes each gateway that a leader hears, and the diagnosis warns of those that it hears no more. A list in the leader's memory would forget at each restart. So a gateway that is retired must be revoked, to end the warning.

**Cost.** An operator's page asks each gateway once for each refresh. The rate leaves out up to ten seconds of an extension's own work.

**Test.** The tests in `internal/api/browser_truth_test.go`, `TestThePageFitsAPhoneAndAPrintedPage`, `TestAPageAtAGatewayShowsThatAnotherIsDown`, and `TestInheritedShardsAreNoPartOfTheRate`.

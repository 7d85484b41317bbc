# A gateway missed the coordinators that had just been added

**Found by** a reviewer, a model, in looking into a test that failed 3 times in 326: `TestAnEmptyCoordinatorOfADrillTakesNoSeatInTheRealPool`.

**How it showed.** A pool of one coordinator grew to three, and the first host died within a second. The two others elected a leader, but the gateway never found them.

**Cause.** There were two. The leader told gateways of its coordinators only once a second, and growing can take less. The gateway also copied its leader's list once a second, and could store that copy over a newer one.

**Fix.** The leader tells the gateways as soon as the new seat exists, which is two changes of the roster before that coordinator votes. The gateway takes one lock for each list that it stores.

**Cost.** None that shows. The leader does not wait for the gateways to answer. So one that is cut off from the growth until the first host dies needs the new addresses in its `node.toml`, as one that is stopped does.

**Tests.** `TestGatewaysAreToldOfANewCoordinatorBeforeTheOperatorIs` and `TestConfirmingALeaderNeverBringsBackAnOlderListOfCoordinators` each fail without their half of the fix.

# Hosts that were down during a restore took the gateways back to the old pool

**Found by** a tester of the operator's tools, a model, on this release's code.

**How it showed.** Two of three hosts died, and the pool was restored with two new ones. Once repaired, the old two elected a leader, and the gateway left the restored pool for it. A job was sealed there, and was gone when they were stopped again.

**Cause.** A gateway compared the Raft terms of two different groups. It knew a pool only by its founding, which both had in common.

**Fix.** A leader tells gateways and keepers its epoch. They keep the latest that an operator has made, and refuse a leader from before it.
Letting in an older leader that has a seat in the newer group was weighed, and dropped: an old host can have a seat in both.

**Cost.** Moving the old data folders back no longer undoes a restore: that takes a restore from one of them, as the refusal says. A gateway that has never met the restored pool cannot know of it, and neither can one of an earlier release.

**Tests.** `TestGatewaysAndKeepersRefuseThePoolThatARestoreReplaced` and `TestASecondPoolAndOneThatWasReplacedAreRefused`.

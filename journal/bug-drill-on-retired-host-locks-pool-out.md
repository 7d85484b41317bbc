# A restore drill on a retired host locked the gateways out of the real pool

**Found by** a tester, a model, who tried to break [the fix for hosts that return after a restore](bug-dead-hosts-return-after-restore.md). That fix made it last.

**How it showed.** A backup was tried on a retired coordinator's host, whose address the gateways' settings still had. They left the healthy pool for the drill, and refused the real leader ever after.

**Cause.** A gateway took any later epoch at first sight.

**A fix that failed.** A later epoch whose coordinators shared no address with the pool's counted only once the pool had had no leader for 15 s. Another tester of the operator's tools broke that twice. The time was that of the gateway, so one that was frozen for 20 s followed the drill. And a new gateway, whose settings list every host that was ever planned, followed whichever leader it heard first. A sealed job was then gone, with no halt.

**Fix.** No clock counts now. A gateway or keeper notes which addresses its settings had when it last followed a leader, and refuses such a stranger until the operator has changed them. A real restore on new hosts needs that change anyway. After a change, or with no note, it first tries every address in its settings, and refuses if any answers for another pool.
Dropping retired addresses was weighed, but an address in the settings may be another name for a member.

**Cost.** A real restore on retired hosts alone needs the gateways' settings changed. A new gateway of a pool that was once restored, or founded by 0.4.0, may wait 5 s for a silent retired host, and waits for as long as one answers for another pool. Each refusal says what to do. A new gateway that reaches a drill, and none of the pool's coordinators, still follows it: nothing tells that from a real restore.

**Test.** `TestARestoredCopyOnOtherHostsCountsOnlyOnceTheSettingsHaveChanged` and `TestANewNodeFollowsARestoredPoolOnlyIfNoOtherAnswers` in `internal/peer`, and `TestNoGatewayOrKeeperFollowsADrillOnARetiredHostUntilItsSettingsSaySo` in `internal/node`.

# A restore takes the wrong history

Found by a tester of the promises, a model, on real processes, before the release. Each of the first three lost a sealed job without a halt.

| How it shows | Cause | Fix |
|---|---|---|
| `restore old.backup c1.data` succeeds with the backup's ledger, if a restore or new disks on all coordinators lie between the two. | Only sources that shared a disk's id with the first were ranked. The others got a note. | All are ranked. The reigns of leaders outlast a restore, and show whether one source continues another. If neither does, `restore` refuses. |
| A restore is confirmed with `--lost c2,c3`. Those come back, and the pool works on. When c3's disk is replaced, the restore takes it, and the pool with it. Release 0.5.0 prevented this. | A confirmation lasted for ever, and covered what the old pool did afterwards too. | It records how far the others were known to have come. If one shows more before the restore has begun, it lapses. Such a restore also leaves `members.toml` alone, so its host can rejoin the pool. |
| On a host that is set up afresh, `recover` confirms a backup from before the pool grew, while the later coordinators are at work and calling. | The survey went only by rosters, notes and gateways. | It also asks those that call, and without a note those in `added.toml`. |
| After `recover --lost` has named coordinators that run 0.5.0, `pool new-epoch` under their lead makes every new gateway refuse the pool. | That release adds one to the epoch, which stays in its generation. | `recover` refuses while such a coordinator runs. One that is down then, and is started later without an upgrade, can still do this. |

**Options for the first.** Ranking by the ledgers' epochs would read each backup's whole snapshot first, which a pipe does not allow. It would also choose silently between two histories, and that is the operator's choice.

**A wrong guess.** I compared only what each folder knew to be committed. A stopped coordinator's commit index lags, so the test's last write did not count, and two histories passed for one. Between groups, the whole log now counts.

**Tests.** `TestARestoreTakesTheNewestLedgerAcrossAnEarlierRestore`, `TestAConfirmedRestoreThatNeverBeganWaitsAgainOnceThePoolIsBack` and `TestRecoverAsksCoordinatorsThatCallOrThatOnlyThePlanNames` in `internal/node`, and `TestACoordinatorOfAnEarlierReleaseCannotBeGivenUpWhileItRuns` in `internal/recovery`.

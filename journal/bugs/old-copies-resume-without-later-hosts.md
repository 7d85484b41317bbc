# Old copies resumed without the later hosts

Part of this bug is open.

**Found by** a reviewer, a model, in reading [an earlier record](moved-pool-waits-for-retired-hosts.md).

**How it showed.** All coordinators were set up afresh, on copies of their data from before the pool grew. They went on without the later coordinators and their writes.

**Cause.** `added.toml` names the later hosts, but retired ones too, so only a lone copy heeded it.

**Fix.** The roster now remembers who was removed, or given up in a restore. A copy without `members.toml` waits for every other host that was planned after it. Marking retired hosts in `added.toml` would not do, since the command that removes one does not have the plan's folder.

**Cost.** A pool that is moved without its `members.toml` also waits for a host that was planned and never added, or that an earlier release removed. It says which file to delete. If the plan's folder is as old as the copies, this is [copy-from-before-growth-leads-alone](copy-from-before-growth-leads-alone.md).

**Tests.** `TestCopiesOnHostsThatAreSetUpAfreshWaitForThoseThatWerePlannedLater` and `TestAMovedPoolDoesNotWaitForRetiredHosts`, in `internal/replica`. The second now really adds and removes its retired hosts.

**What stays.** Take a pool whose data and settings are copied, and two runs. In the first, the pool stops there, and is started on the copies. In the second, it first grows and confirms writes, and all that saw this are down when the copies start. The copies have the same bytes and hear the same in both. The first run is every move of a pool, and every `chown -R`, which resume without an operator. So they resume in the second too. The growth can leave no word in copies that were made before it. `TestKnownBug_old_copies_resume_without_later_hosts` fails on that.

**This was given as a proof that no fix is possible, and does not hold as written.** A second reader, a model, saw that it assumes that a move needs no operator. That is a choice: `movedTogether` could wait for the operator's permit. Two forms of that wait were tried, without a command that gives the permit.

| Who waits | The known bug's test | Tests that then fail | What is left |
|---|---|---|---|
| Every pool on copies | passes | 5 in `internal/replica`, and 13 in `internal/node` | Each `chown -R` of most data folders stops the pool until an operator acts. |
| Only copies without `members.toml` | passes | the same 5 in `internal/replica` | The writes are still lost if that file was copied along. Every other move [waits](moved-pool-waits-for-a-spare.md). |

Neither was kept. The second makes the test pass while the bug stays. The first is the fix to try: it needs `tidepool recover` to give the permit, and those tests, many of them of faults, to be replaced and checked.

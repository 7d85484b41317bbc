# A recheck that timed out never ended

**Found by** a tester, also in 0.4.0.

**How it showed.** A job was sealed with a `timeout` that its longest shard no longer fitted, and a voter was banned. The recheck timed out on all ten owners, again and again. A job that read the result stayed at 100%, and said that it waited for other owners.

**Cause.** Only a running job was ever given up, and only such a job could be given more time.

**Fix** (`dispatch/recheck.go`). The log and the ledger's rules are unchanged.

- A recheck has 16 times the job's timeout, and at least an hour. That needs nobody's help, and is the same under every leader.
- A job that waits for it lends it its own timeout. The source may be deleted or another analyst's, so a new timeout for the source itself would not have done.
- Where a running job would be given up, for time-outs or crashes, the job that waits fails with its work kept. If it is resumed, every owner tries afresh.
- `status` names the time-outs meanwhile.

We did not double the limit without end: liars can seal a shard that never ends, and nobody can cancel a recheck.

**Cost.** Each try at such an endless shard holds a slot at least 16 times as long, up to 30 days. The ledger keeps the work only of a job that fails at a shard, so the job that waited is said to fail at shard 0.
A recheck that needs more than its limit, and that no job waits for, stayed open. The pool has since come to double that limit each time, up to 30 days, and `check-seal` shows the doubt meanwhile.

**Tests.** `internal/pool/recheck_test.go`, `TestAGatewayIsToldARechecksLongerTimeout`, and `scenarios/recheck-that-times-out-never-ends.py` on real processes.

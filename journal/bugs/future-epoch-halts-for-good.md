# After a restore on a clock that was ahead, `pool new-epoch` could not end the halt

**Found by** a tester of the operator's tools, a model.

**How it showed.** A pool was restored on a host whose clock was ten hours ahead, and then again on a right one. An analyst's receipt from between the two halted the pool, and did so again after each `pool new-epoch`. Nothing was lost.

**Cause.** An epoch is a date. The new one was the present, which is earlier than the receipt's, and only a later epoch voids a receipt.

**Fix** (`api/receipt.go`, `ledger/ledger.go`). A halt records the latest epoch that was shown, and the next epoch passes it. [A restore passes the last one that its host knows](slow-clock-restore-is-refused.md), so only a fresh host comes that far. Dating the command in the future would have needed no new field, but the ledger forgets requests' ids by that date.

Gateways that saw the first restore still refuse the second until `founded.v1` is deleted, since they cannot tell it from the pool that was replaced. Their message now says so.

**Cost.** One field in a command and one in the pool's record, under version 4 of the rules. The pool halts once for each still later epoch that a client shows.

**Test.** `TestANewEpochVoidsTheReceiptsOfARestoreThatNoServerRemembers`, in `internal/node`, and `scenarios/future-epoch-halts-for-good.py`.

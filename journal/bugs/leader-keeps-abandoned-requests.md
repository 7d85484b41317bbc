# Leader keeps abandoned requests

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** The leader keeps every change whose caller has hung up, so many retries can use up its sockets, and make an operator's commands fail.

**Cause.** `commit` in `internal/api/once.go` waits under `context.WithoutCancel`, and nothing bounds how many wait. `changeJob` and `editAccount` hold one mutex across a commit. Closing the sockets alone would leave the queue of proposals.

**Fix.** An analyst has at most 32 commands proposed at once, and all analysts 512 (`internal/api/commit.go`). The others wait where they leave with their callers. A retry waits behind the try that is pending. Operators wait in none of these lines. The one mutex is now a turn for each analyst and one for the operators. The same type of turn replaced one that kept a semaphore for every operator's request for good.

**Cost.** An analyst with more than 32 changes under way gets at most 32 committed in each round of the log. A change whose caller hangs up before it is proposed no longer takes effect, which its caller could never count on.

**Test.** `TestAChangeThatFindsItsLineFullLeavesWithItsCaller` and `TestAnAnalystsEditHoldsUpOnlyTheirOwn`, in `internal/api`.

The same cause was first recorded as leader-runs-out-of-descriptors. In an overloaded `tidelab bench day` with 400 analysts, 13,708 goroutines sat in `commit`, and votes fell to one a second.

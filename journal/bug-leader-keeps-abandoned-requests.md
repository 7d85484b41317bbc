# Leader keeps abandoned requests

This bug is open, and no fix has been tried here.

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** The leader keeps every change whose caller has hung up, so many retries can use up its sockets, and make an operator's commands fail.

**Cause.** `commit` in `internal/api/once.go` waits under `context.WithoutCancel`, and nothing bounds how many wait. `changeJob` and `editAccount` hold one mutex across a commit. Closing the sockets alone would leave the queue of proposals.

**Test.** `scenarios/known-bug-leader-keeps-abandoned-requests.py` is expected to fail.
The tester's script counted only descriptors, of which two cores open too few in its time, so this one also requires the revocation to succeed.

The same cause was first recorded as leader-runs-out-of-descriptors. In an overloaded `tidelab bench day` with 400 analysts, 13,708 goroutines sat in `commit`, and votes fell to one a second.

# A moved pool waits for a spare

**Found by** a tester, a model, in attacking [the fix](old-copies-resume-without-later-hosts.md) that caused it. This bug is open. That fix stays, since the old bug lost writes.

**How it shows.** A pool that is moved without its `members.toml` waits for a coordinator that was planned and never added, until you start that host or delete the file that it names.

**Cause.** `laterMembers` cannot tell such a host from one that joined after the copies were made.

**Why it waits.** The pool goes on once that host is started and answers, and its message now says so. While the host is silent, take two runs in which it is planned and the data is copied. In one it is never started. In the other it is added, confirms writes and goes down. The copies and their settings are the same in both, since `pool add-coordinator` writes to neither. To resume in the first run is to lose those writes in the second.

**This was given as a proof that no fix is possible, and does not hold as written.** A second reader, a model, saw that `pool add-coordinator` could write to the plan's folder, and mark the host as admitted. A copy would then wait only for such hosts.

That was weighed, and not built. A host can be added through the API, or from a machine without the plan's folder. It would stay marked as only planned, and the copies would lose its writes again. So the fix to try must also refuse to admit a host that the plan has not marked.

**Test.** `scenarios/known-bug-moved-pool-waits-for-a-spare.py` is expected to fail.

# A moved pool waits for a spare

**Found by** a tester, a model, in attacking [the fix](bug-old-copies-resume-without-later-hosts.md) that caused it. This bug is open. That fix stays, since the old bug lost writes.

**How it shows.** A pool that is moved without its `members.toml` waits for a coordinator that was planned and never added, until you start that host or delete the file that it names.

**Cause.** `laterMembers` cannot tell such a host from one that joined after the copies were made.

**Why no fix is possible.** The pool goes on once that host is started and answers, and its message now says so. While the host is silent, take two runs in which it is planned and the data is copied. In one it is never started. In the other it is added, confirms writes and goes down. The copies and their settings are the same in both, since `pool add-coordinator` writes to neither. To resume in the first run is to lose those writes in the second.

**Test.** `scenarios/known-bug-moved-pool-waits-for-a-spare.py` is expected to fail.

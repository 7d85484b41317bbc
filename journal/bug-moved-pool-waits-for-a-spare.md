# A moved pool waits for a spare

**Found by** a tester, a model, in attacking [the fix](bug-old-copies-resume-without-later-hosts.md) that caused it. This bug is open. That fix stays, since the old bug lost writes.

**How it shows.** A pool that is moved without its `members.toml` waits for a coordinator that was planned and never added, until you delete the file that it names.

**Cause.** `laterMembers` cannot tell such a host from one that joined after the copies were made.

**A fix to try.** Go on once that host answers that it is empty.

**Test.** `scenarios/known-bug-moved-pool-waits-for-a-spare.py` is expected to fail.

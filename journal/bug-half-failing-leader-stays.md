# Half failing leader stays

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](judging-a-leader.md).

**How it shows.** A leader stays though most of its writes of objects fail, as long as some succeed.

**Cause.** One put that succeeds clears the streak of failures. A leader also stays while any one gateway reaches it, which the test does not show.

**A fix to try.** Judge a leader by the share of its work that fails.

**Test.** `TestKnownBug_half_failing_leader_stays`, in `internal/objects`, is expected to fail.

# Crowd of calls after a fail-over

**Found by** a reviewer, a model, in reading [an earlier record](../a-crowd-of-calls.md).

**How it showed.** 2,000 clients waited for one job, and shared four cores with a pool of three coordinators. The leader was killed, and the job cancelled. After 100 s some had still not heard of that.

**Cause.** `Wait` called again at once after each refusal. Each call's handshakes made the others time out.

**Fix.** It rests for a random time, up to a limit that doubles from 1 s to 8 s. In the same run, all had ended after 40 s. Each figure is from one run.

**Cost.** After a long outage, `wait` can take up to 8 s more to notice that the pool is back.

**Test.** `TestAWaitCallsLessOftenTheLongerThePoolIsUnavailable`.

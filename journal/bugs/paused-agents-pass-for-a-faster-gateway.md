# Paused agents passed for a faster gateway

**Found by** a tester, a model, in [a fix for slow links](one-slow-link-holds-up-jobs.md). No release had it.

**How it showed.** Behind a slow gateway, a job took 277 runs for 139, though the only other gateway had paused agents.

**Cause.** `isOutpaced` counted any gateway that had a session.

**Fix.** It counts one only if an agent there offers a slot. It does not ask whether that agent suits the job.

**Test.** `TestAGatewayWhoseAgentsArePausedIsNoFaster`, in `internal/coordinator`.

# A stalled gateway delayed a refusal

**Found by** a tester, a model, in [a fix](late-answer-delays-a-refusal.md). No release had it.

**How it showed.** The coordinators died, and the gateway stalled for a second. Over a round trip of 0.55 s, a command refused after 5.4 s.

**Cause.** The second round trip included the gateway's wait for a leader, and so confirmed the late first one.

**Fix.** A quicker answer that another connection has had meanwhile overrules both.

**Test.** `TestAWaitForALeaderConfirmsNoLateAnswer`, in `client`.

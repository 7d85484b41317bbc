# A far client refuses late

**Found by** a model, in fixing [late-answer-delays-a-refusal](late-answer-delays-a-refusal.md). This bug is open.

**How it shows.** Five seconds are promised. With the coordinators down, a command refused after 5.5 s over a round trip of 0.8 s, and after 8.2 s over one of 1.2 s. If the gateway freezes too, it can take 22 s over one of 3 s.

**Cause.** A call takes five round trips. Past a round trip of a second, no client can both get an answer and give up within five seconds, since it cannot tell until then whether one is on its way.

**What was weighed.** Release 0.6.0 gave up in time, and so [could not use a far pool at all](far-pool-is-called-unavailable.md). That is the worse bug.

**Test.** `TestKnownBug_far_client_refuses_late`, in `client`, is expected to fail.

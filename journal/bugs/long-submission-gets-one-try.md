# A long submission got only one try

**Found by** CI, where `TestALongSubmissionGetsThroughASlowLink` failed once in four runs, with "no answer in time".

**How it showed.** A submission of 60 kB went over a link of 16 kB a second. It failed with an unknown outcome if the coordinator's next sync took 2.1 s, or if the coordinator or the gateway was paused for as long. A short submission outlasted a sync of 3 s.

**Cause.** A call has 3.6 s for all its tries, and the time that its body was on its way counted. So a long one had no second try, after two silent seconds or after a fail-over.

**Fix.** That time starts again at the last sign of life that the leader gave while it received the body, up to three times. Only a leader of a majority gives such a sign, so a command without one refuses as soon as before.

**Cost.** A second try sends the body again. If the leader takes bodies but commits nothing, a long submission is sent four times before it is refused. A config without `coordinator_pin` hears no signs of life, and allows for the size of the body as before.

**What failed.** Forty copies of the test at once on four cores all passed, as did sixteen beside 6 GB of writes. So nobody saw what stalled in CI. The stalls above were injected, and give the same message.

**Tests.** `TestALongSubmissionRidesOutTheTroubleThatAShortOneWould` and `TestALongSubmissionIsRefusedSoonAfterThePoolsLastSignOfLife`, in `client`.

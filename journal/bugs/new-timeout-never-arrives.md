# Agents kept the old time limit after `resume --timeout`

**Found by** the tester `rules`, a model, on 0.4.0 (1), and by `review` (3).

**How it showed.** After a change of leader, or with large values, a job that was resumed with a longer limit ran for ever, and `status` blamed the volunteers.

**Cause.** The limit travels only in a job's announcement to a gateway, and a link remembered only that it had announced the job. A greeting, or a request for a held value, announced it while it was paused.

**Fix.** A link remembers what it said, and says it again when the limit differs. Nothing else in an announcement changes but the cache's secret, which a ban already sends afresh. A ban no longer announces a deleted job.

**Cost.** None.

**Test.** `TestANewTimeoutReachesAGatewayThatWasToldOfThePausedJob`.

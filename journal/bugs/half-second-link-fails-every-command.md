# Every command failed over a round trip of half a second

**Found by** a tester of clients and agents, as the rest of [slow-link-many-gateways](slow-link-many-gateways.md).

**How it showed.** At 500 to 600 ms, with one or two gateways, 6 of 6 commands said that a sound pool was unavailable.

**Cause.** Connecting and the answer shared 2 s, so a tunnel that opened late was closed before its answer could come. With two gateways, the first one's tunnel opened just after the attempt at the second had begun, and lay unused.

**Fix.** A request gets at least half as long for its answer as connecting took. A tunnel that opens late ends an attempt that is still connecting elsewhere.

**Cost.** A refusal over such a link can come up to 1 s later. Past about 650 ms, five seconds are too few, and only `wait` is sure to get through.

**Test.** `TestAPoolHalfASecondAwayAnswers`, for one to four gateways and 300 to 650 ms. It failed without the fix.

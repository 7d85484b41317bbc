# A leader whose state differs can answer

Open.

**Found** by earlier work, on [comparing states](comparing-states.md).

**How it showed.** It was read from the design. A leader whose state differs answers until a sample shows it. With two that differ and the third down, both went on for good.

**Cause.** States are compared after the fact, and only a majority's verdict stopped a coordinator.

**Fix.** Only the second half is mended. A leader that a peer contradicts, and that no majority confirms, refuses analysts and checks of seals. Operators are still served. It takes no more samples while a voter is away, so that one can settle the matter when it is back.

The first half stays. To close it, a second coordinator would have to compute every answer from its own ledger at the same entry, and followers have no API. Hashing the whole ledger for each read was not tried: one sample of a large ledger takes 2 ms, and covers a 391st of its workers.

A second look, on paper, came to the same. A digest for each read would cost a round through the log, and would still miss a flip in the answer that is built from the record.

**Cost.** One faulty coordinator and one that is down now stop analysts' requests.

**Test.** `TestTwoThatDisagreeWaitForTheThirdToSettleIt` in `internal/replica` shows the doubt. The API's refusal has no test of its own. `TestKnownBug_differing_coordinator_answers` fails on what stays.

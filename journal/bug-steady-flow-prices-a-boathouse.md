# A steady flow prices a boathouse

This bug is open. A tester, which was a model, found it in attacking [the calm day's rule](calm-day.md), which caused it.

**How it shows.** A coastal study gives its river's usual flow as `flow = 400`. A building that this flow covers, but a quarter of it does not, is priced in every year: 383,000 for 2,500. `calm_flow = 400` leaves it out.

**Cause.** A fixed flow is taken for a flood. Release 0.6.0 took it for the usual flow, and so [left sound houses out](bug-calm-day-has-a-fixed-inflows-flood.md). The two studies have files of the same form.

**A fix to try.** Give the high day the whole of a flow that never varies, so that both studies must give `calm_flow`.

**Test.** `TestKnownBug_steady_flow_prices_a_boathouse`, in `models/flood`, is expected to fail.

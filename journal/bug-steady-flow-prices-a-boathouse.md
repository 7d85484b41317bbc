# A steady flow prices a boathouse

This bug is still open in shallow water. A tester, which was a model, found it in attacking [the calm day's rule](calm-day.md), which caused it.

**How it showed.** A coastal study gives its river's usual flow as `flow = 400`. A building that this flow covers, but a quarter of it does not, is priced in every year: 383,000 for 2,500. `calm_flow = 400` leaves it out.

**Cause.** A fixed flow is taken for a flood. Release 0.6.0 took it for the usual flow, and so [left sound houses out](bug-calm-day-has-a-fixed-inflows-flood.md). The two studies have files of the same form.

**Fix.** The study also solves a calm day with the whole of each flow that never falls. If that covers a building which has over 0.75 m of water every year, it asks for `calm_flow`. A building in less is priced, but no longer in silence: the headline gives its loss and names the key, and all of that loss is among [the errors](flood-errors.md).

**Why the rest cannot be fixed.** The other bug's study has a fixed flow that is a flood, and sound houses in its shallow water. The same files, byte for byte, describe a usual flow with boathouses in it. One needs its buildings priced and the other needs them left out, so no rule gives both the right loss. Asking in both cases would refuse the ordinary one.

**Tests.** `TestABuildingThatASteadyFlowCoversIsRefusedOrIsPartOfTheError`. `TestKnownBug_steady_flow_prices_a_boathouse` accepts no stated error, and is expected to fail.

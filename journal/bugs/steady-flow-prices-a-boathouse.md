# A steady flow priced a boathouse

A tester, which was a model, found it in attacking [the calm day's rule](../calm-day.md), which caused it.

**How it showed.** A coastal study gives its river's usual flow as `flow = 400`. A building that this flow covers, but a quarter of it does not, is priced in every year: 383,000 for 2,500. `calm_flow = 400` leaves it out.

**Cause.** A fixed flow is taken for a flood. Release 0.6.0 took it for the usual flow, and so [left sound houses out](calm-day-has-a-fixed-inflows-flood.md). The two studies have files of the same form.

**Fix.** The study also solves a calm day with the whole of each flow that never falls. If that covers buildings which make over 1% of the loss, it asks for `calm_flow`. No rule could give both studies the right loss, since their files can be the same byte for byte.

**Tried before.** Asking only where the water is over 0.75 m deep left the headline wrong in the shallows.

**Cost.** A study whose fixed flow is a flood that damages houses in every year is asked once.

**Test.** `TestABuildingThatASteadyFlowCoversIsRefusedOrIsPartOfTheError`.

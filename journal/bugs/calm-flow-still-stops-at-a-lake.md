# A calm flow still stopped at a lake

A tester, which was a model, found it in attacking [the calm day's rule](../calm-day.md), which caused it. With a hydrograph or a tributary, a pier below a lake was priced in every year: 255,000 for about 2,100.

**Cause.** [The first fix](calm-flow-never-passes-a-lake.md) noticed a flow that had not come through only if the study's floods were steady, and over half of all inflow was held back.

**Fix.** A calm day with no tide is always steady, and half of its smallest inflow counts. With a tide, the flows are solved again at low water, which is steady too. A study whose flow has not come through in 30 days is refused, unless no building is left to judge.

**Cost.** One more small flood, in a study with a tide and a river whose yearly flood damages a building on dry land.

**Test.** `TestACalmFlowMustComeThroughALakeInAnyKindOfStudy`.

# A calm flow never passed a lake

A tester, which was a model, found it in attacking [the new calm day](../calm-day.md). No release had it. A pier below a lake was priced every year, though the study gave its true `calm_flow`: 153,000 for 900.

**Cause.** The terrain starts dry, and so low a flow had not filled the lake in 96 hours.

**Fix.** The calm day that decides who is priced has 30 days. A steady one whose flow is still mostly going into storage then is refused. Only a day that has not settled pays for that time.

**Test.** `TestACalmFlowIsGivenTimeToFillALake`.

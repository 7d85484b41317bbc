# A levee of points a little further apart than the cells had holes

**Found by** a tester of flood studies. 0.4.0 has it too.

**How it showed.** Points every 12 m, on cells of 10 m, made a levee that saved nothing, in silence.

**Cause.** The check counted only cells that touch no other, and these lay in runs of two to five.

**Fix.** The study is refused if two points are as near as their neighbours, and yet have a cell between them. An opening that is meant is wider than that.

**What failed.** Its tester found `doubled-points-hide-levee-holes`: points that were listed twice passed. They now count once, and the test doubles every second list.

**Cost.** That refusal.

**Test.** `TestALeveeOfPointsIsTightOrRefused`, on 60 seeded spacings, failed without the fix. The tester's script passes.

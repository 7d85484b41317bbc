# A levee of points a little further apart than the cells had holes

**Found by** a tester of flood studies. 0.4.0 has it too.

**How it showed.** Points every 12 m, on cells of 10 m, made a levee that saved nothing, in silence.

**Cause.** The check counted only cells that touch no other, and these lay in runs of two to five.

**Fix.** The study is refused if a row of points steps over a cell. An opening that is meant is wider than their longest step by a quarter, and by more than their steps vary. So a list of cells may always leave one out.

**What failed.** Its tester found `doubled-points-hide-levee-holes`: points that were listed twice passed. They now count once, and the test doubles every second list.
The first rule compared a gap with the one step beside it, and that tester found holes between uneven points. Of 1,500 rows whose steps vary by 10 to 80%, 116 passed with a hole. None does now, and no tight one is refused.

**Cost.** That refusal.

**Test.** `TestALeveeOfPointsIsTightOrRefused`, on 60 seeded spacings, and `TestALeveeOfUnevenPointsIsRefusedIfItHasAHole` failed without their fixes. `TestALeveeOfPointsMayHaveAnOpeningOrATwin` has what must pass. The tester's script passes.

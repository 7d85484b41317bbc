# A flood could take no step for ever

**Found by** the work on [split cells](loss-moves-with-the-cells.md), when a test's job never ended.

**How it showed.** A flood with a series stood at its 14th second and used a core for good. Any study whose inflow wets a dry channel could meet it, by chance.

**Cause.** A survey that an inflow cut short before its first step forgot the fastest wave. The next then chose a step that this wave outran, took none either, and so on.

**Fix.** A survey with no step keeps the last wave.

**Cost.** None. The last digits of some floods with a series change.

**Test.** `TestAFloodGoesOnAfterASurveyWithNoStep`.

# Maps behind a breach were 1 to 2 m too shallow

**Found** by the model that tested flood studies. The 50-year map had 2.13 m in a cell where no year was between 0 and 3.10 m.

**Cause.** Years were counted between a cell's depths in the reference floods, and a map interpolated across each bin. Behind a breach the first bin is metres wide, and its years all lie at the top.

**Fix.** No bin is wider than 8 cm, which bounds the error however the years lie. The references also have each reach failing alone, and none, since a breach elsewhere can keep a cell below its true range. A mean for each bin would have been smaller, but gives no bound where two breaches fill the same land.

**Cost.** A shard's counters are 2.8 times as large for `flood init --basin`. If they would not fit a job's output the bins widen, and the results give their width.

**Test.** `TestMapsHaveTheDepthsOfTheYears` compares the maps of made-up polders with 300 gauges in one cell.

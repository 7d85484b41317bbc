# A breach on a large river was called settled while the town filled

**Found** by the model that tested flood studies. On a river of 10,000 m³/s, floods ended at 12 hours, and the loss was 67% low.

**Cause.** Settling was measured against the whole inflow, so anything that took under 1% of it was unseen. That holds for a culvert or a topped levee too.

**Fix.** A flood has settled only once no tile's mean depth, and neither end of a breach or a culvert, is rising by 5 mm an hour. The flow through a breach would not do: it is constant while a polder fills, and need not stop afterwards.

A study stops at an average of 5 cm an hour. I first took 1 cm, which stopped Muncie's own example of a wetter climate for one small pond. On a ladder, the years between two floods count as rising only as far as both are, or one rare flood would stop a study with few sizes.

**Cost.** Without `duration_hours`, Muncie's floods took 34 CPU-seconds where they took 22 (one busy run each, 52 floods), and its average loss rose by 1.3%.

**Test.** `TestAFloodRunsOnWhileAPolderFillsWithATrickleOfALargeRiver`, and the second case of `TestFloodsThatAreStillRisingBehindABreachStopTheStudy`.

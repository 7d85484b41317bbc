# Three ordinary files were refused

**Found** as leads by the model that tested this round's flood fixes, and reproduced here. Each came from a check that this round added.

| File | Cause | Fix |
|---|---|---|
| A scenario's maps, all dry | The check for maps without water also ran on scenarios. | A scenario's are refused only if none has a value, as after a failed run. |
| Levee cells as squares | Every polygon was refused, since a whole levee's centroid is one cell. | Only one of over 1.5 cells is. |
| Peaks whose `qualifier` is `Approved` or `Provisional` | That column came to be read in every table, and those were no known codes. | Both are used as stated. |

**Cost.** None.

**Test.** `TestAMapThatMissesTheTownIsRefused`, `TestALayerOfCellsOrPointsIsReadByItsGeometry` and `TestConvertedPeaksKeepTheirFlags`.

# Five small faults in a study's files

**Found by** a model tester of release 0.4.0, who saw each once or read it in the code.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A study file with a Latin-1 name was exported, and then failed `verify`. | JSON changed the name in the manifest, and not in the archive. | The name is made valid UTF-8 first. An export that 0.4.0 wrote so still fails. | `TestAStudyFileWithALatin1NameVerifies` |
| A levee of 179 points in a GeoPackage raised the one cell that their stale columns gave. `--points` read a layer alike. | Both read only the columns. | They read and project the geometry, and refuse polygons. | `TestALayerOfCellsOrPointsIsReadByItsGeometry` |
| The row `#1979,8800` counted as a peak. | Only a line of one cell is a comment. | Among peaks and the sea's maxima, such a row is refused. | `TestNoPeakIsDroppedOrCountedInSilence` |
| The last page of a paged reply passed for the whole. | Only a link to the next page, or a count as a number, was heeded. | So are a link back, the members `next` and `previous`, and a count as text. | `TestOnePageOfTheBuildingsIsRefused` |
| HEC-RAS's item `TYPE` was matched against `Depth`, which nobody had seen in a file. | It was a guess. | Any type with the word counts. No real file was found to confirm that; an unknown type only skips a check. | `TestATypeIsKnownByItsWords` |

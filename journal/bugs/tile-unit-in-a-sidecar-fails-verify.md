# A tile's unit in a sidecar failed to verify

A tester, which was a model, found it in 0.6.0. A tile was converted by the unit in its `.aux.xml` file. The export lacks that file, so it never verified.

**Cause.** Sidecars were meant only for refusals, since a GIS rewrites them. Tiles came to take their unit from the same list.

**Fix.** A sidecar's unit again only checks the study's, and the refusal asks for `elevation_unit`. Such a study of 0.6.0 must be run again before it is exported.

**Test.** `TestNoTileIsConvertedByItsSidecar`.

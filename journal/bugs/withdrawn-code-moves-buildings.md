# A withdrawn EPSG code moved buildings

**Found by** the project's own earlier work, and a tester wrote its script.

**How it showed.** Buildings in EPSG:2244, as the dataset defines it, were read 635 m off, and the loss was 17% high.

**Cause.** A withdrawn code stood for its successor, as in GDAL. PostGIS and pyproj take it literally, so a file can mean either.

**Fix.** 112 withdrawn codes of projected systems lie over 2 m from their successors, or have other parameters, by GDAL 3.6. No point is projected from or into one. The refusal names the key `crs` that settles it, which needs no conversion: that had been the objection to refusing. A study whose files all have the one code runs as before.

**Cost.** A study with such a code, and buildings in another system, needs one more key.

**Test.** `TestPointsAreNotMovedByAGuessedSystem`, and `TestMovedCodes`, which replaces a test of the old rule.

# A map that control points had moved was read at its old place

**Found by** a tester who tried other projects' bug reports on Tidepool.

**How it showed.** The loss was 17,040 where GDAL's warped copy gave 23,040.

**Cause.** Of an `.aux.xml` file's ways to place a grid, only `GeoTransform` was compared.

**Fix.** GDAL's and ArcGIS's control points are refused, with the `gdalwarp` command that applies them.

**Cost.** None.

**Test.** `TestASidecarThatChangesTheGridIsRefused`.

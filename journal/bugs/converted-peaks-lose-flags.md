# Converted peaks lost their flags

**Found by** a model tester of release 0.4.0. Only the find's name was kept, so the case was made again from the code, and shown on the programs of 0.4.0.

**How it showed.** A table from the USGS's Water Data API with a column `peak_m3s` added kept its historic peak. Converted to a GeoPackage by GDAL 3.6, it lost a sound peak as a dam failure.

**Cause.** The name of the flows' column chose the column of flags, and whether stages were dropped. GDAL writes a list as `(3:A,B,C)`, and its count was read as a code.

**Fix.** Both columns of flags are always read, stages are dropped whenever there is a `parameter_code`, and the start of GDAL's or R's list is skipped.

**Test.** `TestConvertedPeaksKeepTheirFlags`.

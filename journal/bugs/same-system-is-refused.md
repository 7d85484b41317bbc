# A grid and buildings in the same national system were refused

**Found by** a tester of flood studies, a model. 0.4.0 has it too.

**How it showed.** An ASCII grid and a GeoPackage, both in EPSG:27700, were refused, and again after the printed `ogr2ogr` command. So were 14 of 29 other systems.

**Cause.** A `.prj` file has ESRI's names and no code. With an old datum, or a projection that Tidepool does not compute, nothing showed that the two were one.

**Fix.** A table of ESRI's names says so, if the ellipsoid, the unit and the parameters agree too. Going by the numbers alone was dropped, since two datums can share all of them.

**Cost.** 40 KB of names. A system that is newer than the table is still refused.

**Test.** `TestESRIsNameForASystemIsThatSystemUnlessItsNumbersDiffer`.

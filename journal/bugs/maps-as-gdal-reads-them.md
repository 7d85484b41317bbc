# Two kinds of sound map were refused, and telling columns were ignored

**Found by** testers, from other flood programs' bug reports.

**Longitudes past 180.** A map from 0 to 360, or across the date line, lay "far from" its buildings. Maps and buildings now take the whole turns that bring them nearest to the first map,
and a map is sampled in the same way, since two maps of the whole world can start at other longitudes.

**Markers.** Older Windows programs write NaN as `1.#QNAN` or `-1.#IND`, and infinity as `1.#INF`. One parser now reads the marker of a GeoTIFF, an ASCII grid and an `.aux.xml` file. Nine spellings were
compared with GDAL's reading of an ASCII grid. An infinite cell is still refused unless that is the marker.

**Columns.** Deductibles, limits, vehicles' values and counts of structures changed no loss, and nothing said so. Reading them would make this an insurance model. Refusing them would refuse the
National Structure Inventory, which has `val_vehic`. So the headline names each that has a value which would matter.

**Tests.** `TestMapsAndBuildingsMayCountLongitudesFromAnywhere`, `TestEverySpellingOfAMarkerThatGDALReads` and `TestColumnsThatLookAsIfTheyChangeLossesAreNamed`.

# `buildings.geojson` lay in the wrong place

**Found by** a model tester of release 0.4.0. Only the find's name was kept, so the case was made again from the code, and shown on the programs of 0.4.0.

**How it showed.** GDAL could not place it if the key `crs` had a system for heights, and took its metres for degrees if the grid's system had no code. It lay 120 m off for degrees on ED50, and 900 m off for points that had been moved since their columns of degrees were written.

**Cause.** The layer used whatever degrees the inventory had, or else a name made from the key's text.

**Fix.** Its degrees are computed from the places that were priced. Where that cannot be done it names the system by its code or its definition. A grid in another unit than its code's now keeps a definition too, so its result maps have a system.

**Cost.** A layer that was in map coordinates is now mostly in degrees. `buildings.csv` still has the map coordinates.

**Test.** `TestDegreesAreWhereTheBuildingWasPriced`, `TestALayerThatCannotBeInDegreesNamesItsSystem` and `TestAGridInAnotherUnitThanItsCodeIsWrittenWithItsSystem`.

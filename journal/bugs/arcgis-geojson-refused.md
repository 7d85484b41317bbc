# GeoJSON as ArcGIS writes it was refused

**Found by** a model tester of release 0.4.0. Only the find's name was kept, so the case was made again from the code, and shown on the programs of 0.4.0.

**How it showed.** Features with an id and a property `FID` gave "two columns are called fid". The system `EPSG:102100` was unknown. Both files were made by hand, since no ArcGIS was at hand.

**Cause.** The features' ids always took the name `fid`, and 102100 is ESRI's number for Web Mercator.

**Fix.** A property of that name takes the ids' place, and 102100 stands for 3857. ESRI's own JSON is refused as that, with the command that converts it.

**Test.** `TestGeoJSONAsArcGISWritesIt`.

# A flood map in another system was dry everywhere

**Found by** a model tester of release 0.4.0. Only the find's name was kept, so the case was made again from the code, and shown on the programs of 0.4.0.

**How it showed.** With the 10-year map in Europe's equal-area projection and the 100-year map in UTM, six houses lost $11,735 a year for $20,868. So they did if the first map was in the next UTM zone and named no system.

**Cause.** Two systems were compared by projecting a point, so one that Tidepool does not compute agreed with any other. Nothing compared where the maps lay.

**Fix.** Such systems are compared by the parameters of their origins, which holds for a `.prj` file, a key and a layer too. None of 256 definitions that GDAL wrote in ESRI's dialect or WKT 2, for 21 such methods, contradicts its own code by that rule. A map that lies wholly apart from another is refused.

**Test.** `TestAProjectionThatIsNotComputedCanStillContradict` and `TestAMapThatMissesTheTownIsRefused`.

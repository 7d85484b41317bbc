# The key `buildings.crs` turned off the check of the places

**Found by** a model tester of release 0.4.0. Only the find's name was kept, so the case was made again from the code, and shown on the programs of 0.4.0.

**How it showed.** A table whose map coordinates lay 900 m from its degrees was refused, but ran once the key named the grid's own system. With the key naming the degrees' system, a sound table was refused.

**Cause.** The check ran only for places with no system of their own, and a geographic system was applied to `x_m` too.

**Fix.** It runs for every table that is placed by map coordinates, and a geographic system applies to the degrees alone.

**Test.** `TestTheKeyCRSSkipsNoCheckOfThePlaces`.

# A GeoTIFF's own shift of datum was not read

**Found by** a model tester of release 0.4.0. Only the find's name was kept, so the case was made again from the code, and shown on the programs of 0.4.0.

**How it showed.** Houses in degrees were projected onto maps whose datum lay 320 m from WGS 84 as if it were WGS 84. In the case that was made again, they all missed the maps, which a larger map would have hidden.

**Cause.** The key for the shift, 2062, was not read, and the ellipsoid was a modern one.

**Fix.** The key is read, so the study is refused with the `ogr2ogr` command that projects the buildings. Two datums with one shift are now the same, or that command's output would have been refused too. It puts the first house within 4 mm. A shift's rotations count as well.

**Test.** `TestAGridsOwnShiftOfDatumIsHeeded` and `TestAStatedShiftIsHeededInBothEditions`.

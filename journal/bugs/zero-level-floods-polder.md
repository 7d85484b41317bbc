# Zeros in a map of levels flooded all land below the datum

**Found by** a tester who tried other projects' bug reports on Tidepool.

**How it showed.** With 0 in the dry cells, houses at −2 m stood in 2 m of water in every map: 5.8 times the loss.

**Cause.** Any number was taken for a level. Only terrain was searched for undeclared markers.

**Fix.** Water that really passes the datum has a level just above 0, and one just below, that are each about as common as 0. Any other map with zeros is refused if one floods a building, since a sea at exactly 0 looks the same. If none does and there is no terrain, those cells count as dry in the map of chances. Maps with no water at all, which gave $0, are refused too.

A first rule counted all cells within 0.11 m of the datum, so a large lake at 0.05 m let the zeros pass.

**Cost.** A true level of exactly 0 needs a millimetre added.

**Test.** `TestZerosInAMapOfLevelsFloodNoPolder`.

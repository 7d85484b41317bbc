# An undeclared marker in a flood map flooded all dry land

**Found by** a tester of flood studies. 0.4.0 has it too.

**How it showed.** Maps in millimetres had 32767 in their dry cells, and no tag that said so. A town lost $312,128 a year where it should lose $23,069.

**Cause.** A map's only check was a limit of 50 m, which a marker passes in a small unit.

**Fix.** A map is refused if one of the usual markers is far commoner in it than any value near it. The terrain's check looks for a cliff instead, which 255 cm is not.

**What failed.** The first fix counted all near values together. Its tester found `marker-near-levels-floods-dry-land`: levels of 975 ft hid the marker 999. That script passes now, and the test has a marker among its depths.

**Cost.** That refusal.

**Test.** `TestAnUndeclaredMarkerFloodsNoDryLand` failed without the fix. The tester's script passes.

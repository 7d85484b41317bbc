# A layer's text "250.000" was read as 250

**Found by** a model tester of release 0.4.0. Only the find's name was kept, so the case was made again from the code, and shown on the programs of 0.4.0.

**How it showed.** Six houses lost $21 a year for $20,868, from GeoJSON, a GeoPackage and a Shapefile alike.

**Cause.** A layer's cells all became text, and any without a comma was taken to have been a number.

**Fix.** Each reader says which columns store text. Those follow the rule for text tables, with only the other columns of text as evidence, so a number that reads two ways is refused.

**Test.** `TestANumberThatIsStoredAsTextIsNeverTakenForAThousandth`.

# Maps stopped rising where several breaches fill one polder

**Found** by the model that tested this round's flood fixes. The maps for 50 to 500 years all had 1.86 m, where the years had 2.04 to 2.66 m.

**Cause.** The references have all reaches failing, each alone, and none. This polder is deepest when several fail and an inner dike holds. Years above a cell's last mark share one bin, and a map that fell in it took that mark.

**Fix.** No few references can cover every set of breaches, so the counts are checked. While a map would lie in a cell's open bin, the years run again with that cell's range doubled, or a metre higher if that is more. Each wet cell also has one mark above its deepest reference, so that an ordinary study has no need to.

**Cost.** One more counter for each wet cell. A scenario that passes its marks runs its years at least twice.
The tester's polder, with five reaches and 5,000 years, now also solves up to nine floods a year for two ([why](weak-reach-hides-strong-one.md)). Its script passed before inner dikes had floods of their own. Since then the study does not end within the script's 150 s on three cores.

**Test.** `TestMapsGoDeeperThanTheirReferences`.

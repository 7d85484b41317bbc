# Floors rose in the maps' unit

A tester, which was a model, found it in 0.6.0. With a terrain in metres and depth maps in centimetres, `raise_floors = 1` raised them by 1 cm.

**Cause.** A study of maps took `maps.unit` for its unit of heights.

**Fix.** That key has the terrain's unit, as the manual says, or the buildings' if there is no terrain. There is no cost.

**Test.** `TestFloorsDoNotRiseInTheUnitOfTheMaps`.

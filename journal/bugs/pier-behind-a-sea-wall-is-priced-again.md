# A pier behind a sea wall was priced again

A tester, which was a model, found it. A pier in a river below a lake was priced in every year: 243,635 for 5,200.

**Cause.** [The fix for a tidal lagoon](tidal-lagoon-with-a-creek-is-refused.md) let the calm flow come through only for buildings above high tide, though no tide passes a wall.

**Fix.** Both of that fix's rules are gone. The sea stays at low water, and every building is judged. Only if the flow does not come through then is it solved once more, and taken away wherever the tide really came.

**Cost.** One more calm day for a study with such a lagoon.

**Test.** `TestNoSeaHidesAPierBelowALake`.

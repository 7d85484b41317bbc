# A repacked export was called altered

A tester, a model, found this in 0.6.0. Packed again with bzip2, it was refused with "seal.txt was altered".

**Cause.** Every error in reading a part counted as an alteration.

**Fix.** The refusal names the method of compression as its cause.

**Test.** `TestAnUnknownCompressionIsNotCalledAnAlteration`.

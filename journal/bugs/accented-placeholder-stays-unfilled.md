# A placeholder with an accent stayed unfilled

A tester, a model, found this in 0.6.0. `{précipitation}`, decomposed or in Windows-1252, reached the model with its braces.

**Cause.** Names were compared as bytes, and such a name did not count as a likely slip.

**Fix.** Names are compared in composed form. A name or a heading in another encoding is refused, with the advice to save it as UTF-8.

**Test.** `TestAnAccentedPlaceholderIsFilledOrRefused`.

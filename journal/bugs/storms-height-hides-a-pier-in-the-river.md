# A storm's height hid a pier in the river

A tester, which was a model, found it. A pier far above the yearly sea was priced: 204,163 for 180.

**Cause.** The day at low water skipped the buildings below high tide, and took that from the storm as written, before it was scaled.

**Fix.** [That rule is gone](pier-behind-a-sea-wall-is-priced-again.md).

**Test.** `TestNoSeaHidesAPierBelowALake`.

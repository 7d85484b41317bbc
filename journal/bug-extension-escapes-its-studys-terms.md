# Extension escapes its study's terms

This bug is open, and no fix has been tried here.

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** A study can show as sealed at `strict`, though an extension of one of its jobs ran at `standard`.

**Cause.** `Placed` in `internal/pool/ledger/sets.go` skips both `higherAssurance` and the check of `CutShort` if `order.Extends` is set.

**Test.** `scenarios/known-bug-extension-escapes-its-studys-terms.py` is expected to fail.

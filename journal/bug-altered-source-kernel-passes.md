# Altered source kernel passes

This bug is open, and no fix has been tried here.

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** An export passes its checks though the names and debugging data in a source job's submitted kernel were altered.

**Cause.** `Export.readSource` in `bundle/sources.go` takes the part's hash from the part itself, since neither the seal nor a contract names it, and admission drops custom sections.

**Test.** `scenarios/known-bug-altered-source-kernel-passes.py` is expected to fail.

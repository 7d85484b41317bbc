# Sealed chain cannot be exported

This bug is open, and no fix has been tried here.

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** A chain of jobs that read a very large folder can be sealed, and yet have more files than an export can list.

**Cause.** `writer.part` in `bundle/write.go` bounds the archive's directory by `maxDirectoryBytes` (`bundle/archive.go`), which was sized for one job's 262,144 files. `writer.kept` in `bundle/sources.go` lists the folder again under each source, and the pool does not check the sum when it takes a job.

**Test.** `scenarios/known-bug-sealed-chain-cannot-be-exported.py` is expected to fail.

# Sealed chain cannot be exported

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** A chain of jobs that read a very large folder can be sealed, and yet have more files than an export can list.

**Cause.** `writer.part` in `bundle/write.go` bounds the archive's directory by `maxDirectoryBytes` (`bundle/archive.go`), which was sized for one job's 262,144 files. `writer.kept` in `bundle/sources.go` lists the folder again under each source, and the pool does not check the sum when it takes a job.

**Fix.** If an export would pass that bound, it holds each folder only under the first job that reads it. No such export could be written before, so every other keeps its bytes. `submit` and `run -o` count the parts with the writer's code, and refuse a job whose distinct folders would still pass the bound.

A higher bound would only have moved the fault: 1,024 steps over this folder have 100 million entries, which writers and readers hold in memory.

**Cost.** Such an export needs this release or its replayer. A chain whose distinct folders have over about 600,000 files is refused.

**Test.** `TestAChainListsItsFolderOnceOnlyIfItMust`, `TestAChainThatNoExportCanListIsFoundBeforeItRuns` and `TestAFolderMayBeListedOnceOnlyInALongChain`.

[A chain that is already sealed over so many distinct files](old-chain-has-too-many-files.md) still has no export.

# A study that an earlier release computed could not be exported

**Found by** the project's own earlier work, and a tester wrote its script.

**How it showed.** After an upgrade, `flood export` said that the study had changed.

**Cause.** `export` knew only today's method. The frozen program of an earlier one could only verify.

**Fix.** `export` tells the method by the sealed jobs' kernel, and has that release's frozen program write the file, as [frozen-method.md](../frozen-method.md) describes. The program asks the host for each raw file by name, so it sees no other folder. Method 2 was frozen in the same way. It has more functions than method 1, whose addresses would have met the heap again, so the heap now starts 48 MiB later.

**Cost.** The program grows by 4 MB. Exports of 0.4.0 are now checked by the frozen program, which is slower and has 3 GiB. One that 0.4.0 made on a pool, of 25 million cells, took 323 s and 2.7 GB with `--percent 1`, against 86 s and 2.6 GB by 0.4.0, in one run each on four busy cores. No larger one was tried, though 0.4.0 took 130 million. A larger study of an earlier method then needed its own release.

**That limit is lifted** by [a memory with 64-bit addresses](../frozen-beyond-4-gib.md), wherever the program has wasmtime. **It stays on macOS**, and in any other build without cgo. Those have only wazero, which has no such memory in its release 1.12. The message there names the programs that can do it.

**Test.** `TestAStudyThatAnEarlierReleaseRanIsExportedByItsMethod` gets the same parts as the release wrote, and `TestEveryProgramRebuildsItsExportsBeyond4GiB` runs each method on high addresses.
`TestAStudyOfOver4GiBIsExported` takes 8 GB, and so needs `-large`. `TestKnownBug_old_study_cannot_be_exported` runs it without cgo, and is expected to fail.

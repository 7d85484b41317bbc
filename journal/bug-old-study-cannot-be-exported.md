# A study that an earlier release computed could not be exported

**Found by** the project's own earlier work, and a tester wrote its script.

**How it showed.** After an upgrade, `flood export` said that the study had changed.

**Cause.** `export` knew only today's method. The frozen program of an earlier one could only verify.

**Fix.** `export` tells the method by the sealed jobs' kernel, and has that release's frozen program write the file, as [frozen-method.md](frozen-method.md) describes. The program asks the host for each raw file by name, so it sees no other folder. Method 2 was frozen in the same way. It has more functions than method 1, whose addresses would have met the heap again, so the heap now starts 48 MiB later.

**Cost.** The program grows by 4 MB. Exports of 0.4.0 are now checked by the frozen program, which is slower and has 3 GiB. **That limit stays:** a larger study of an earlier method still needs its own release, as the message says.

**Test.** `TestAStudyThatAnEarlierReleaseRanIsExportedByItsMethod` gets the same parts as the release wrote.

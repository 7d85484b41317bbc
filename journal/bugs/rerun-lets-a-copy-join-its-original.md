# A rerun let a copy join its original

A tester, a model, found this. [A fix](copy-of-an-old-study-takes-its-jobs.md) caused it. A folder of 0.6.0 was copied, and the original was run again. The copy's note was then older than the set's latest run, so it took that set.

**Fix.** A note counts only if it was written within two seconds of the run, on either side, and the folder that it names does not still have its key. That costs nothing.

**Tests.** `TestANoteOfAnEarlierReleaseCountsOnlyIfItIsAsOldAsWhatItNames` fails without the fix, and the tester's script passes.

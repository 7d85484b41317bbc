# A study that was copied over a trial joined its original

A tester, a model, found this in the first fix for copied folders, which caused it. A study of 0.6.0 was copied into an older folder, and run there. Deleting that trial deleted all five of the original's jobs.

The cause, the fix, its cost and its test are in [the entry of that fix](copy-of-an-old-study-takes-its-jobs.md).

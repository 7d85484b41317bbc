# A fast clock parted a study from its set

A tester, a model, found this in the first fix for copied folders, which caused it. With the analyst's clock 20 s ahead of the pool's, an unmoved folder of 0.6.0 passed for a copy, and began another set.

The cause, the fix, its cost and its test are in [the entry of that fix](copy-of-an-old-study-takes-its-jobs.md).

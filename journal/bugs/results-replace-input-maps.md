# Results replaced a study's own files

**Found by** a tester of flood studies, a model.

**How it showed.** A study read its maps from `scenarios/baseline/depth_100.tif` and the like. `flood run -o .` replaced them with its coarser overviews, and exited with 0.

**Cause.** Results were written and deleted by name alone.

**Fix** (`report/folder.go`). Before a run computes, and again before it writes, it refuses a folder in which one of those names is a file that the study reads. `flood solve` does the same for its four files.

**Cost.** That refusal.

**Test.** `TestResultsReplaceNoneOfTheStudysOwnFiles` failed without the fix, for a file that was replaced and one that was deleted. `flood_solve.txtar` has the other command.

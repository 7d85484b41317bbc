# An earlier run's maps stayed among the new results

**Found by** a tester of flood studies, and one who tried other projects' bug reports.

**How it showed.** After a shorter second run, a house had 2.25 m at 100 years and the first run's 0.85 m at 200. A dropped scenario stayed too, and a GIS showed the old flood from its overviews.

**Cause.** Results were only written over.

**Fix.** A run first deletes the results that it will not replace, by their exact names, in the folders of scenarios that some run has made. Each file that is written or deleted takes its `.ovr` and `.aux.xml` with it, also in `flood solve`. Folders under `jobs/` stay, since they are inputs, and show which scenarios were a run's.

**Cost.** None.

**Test.** `TestAResultsFolderHoldsOneRunAndTheAnalystsOwnFiles`.

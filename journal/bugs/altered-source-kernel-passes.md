# Altered source kernel passes

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** An export passes its checks though the names and debugging data in a source job's submitted kernel were altered.

**Cause.** `Export.readSource` in `bundle/sources.go` takes the part's hash from the part itself, since neither the seal nor a contract names it, and admission drops custom sections.

**Fix.** The seal of a job with sources names one hash of all their submitted kernels, and both readers check it.

| Where the hash could go | Why not, or why |
|---|---|
| The reader's contract | A job's hash would depend on its source's debugging data, and only new agents could run it. |
| A new line in the seal | Earlier replayers would refuse the export. An earlier keeper would drop the line, and so disagree with a new one. |
| **The end of the label `assurance`** | Every earlier program passes a label on, so no format or rule changes. |

**Cost.** Release 0.6.0's `inspect` shows the hash as part of the assurance. A seal never changes, so a job that an earlier release sealed is checked as before, by admitting its sources' kernels.

**Test.** `TestTheSealCoversEveryPartOfAChain`, `TestAChainMatchesUnlessASourcesKernelWasAltered`, and for a pool `TestAChainOfJobsReadsKeptFilesThatOutliveTheirJobs`.

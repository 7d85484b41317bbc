# Lost files gave a 500

**Found by** a tester, a model, as a lead.

**How it showed.** While a job's lost files were being made again, the API answered a request for them with 500, which its manual does not list. The leader logged each as a failed request.

**Cause.** `coordinator.ErrFileLost` had no status.

**Fix.** It gives 409, as a job that has no result yet does. With 503, commands would call a sound pool unavailable, and a proxy would pass over a sound gateway.

**Test.** `TestFilesThatAreBeingMadeAgainAreNoFaultOfTheServer`, in `internal/api`.

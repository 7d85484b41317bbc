# The day's benchmark was eased

This weakness of the tests is open. A reviewer, a model, found it in reading their history.

**How it shows.** Its callers were made to back off, and its jobs of maps were cut to a tenth.

**What was tried.** A thousand real `wait` commands followed one job on a pool of three coordinators, all on three cores, and the leader was killed. In that one run `status` answered again after 10 s, and all thousand ended with the seal after 16 s. So callers that never back off did not wedge the pool. That case is not in CI, since so many processes would starve the scenarios beside it.

**What is mended.** The day has its jobs of maps again, of up to a hundredth of its largest job.

**Why it is open.** Its callers still back off. `tidelab bench overload` has ones that do not, but no fail-over.

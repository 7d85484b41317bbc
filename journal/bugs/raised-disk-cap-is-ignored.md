# A raised `--disk` did not end a refusal

**Found by** a tester, a model, as it tried to break [an earlier fix](evicted-job-stands-a-day.md).

**How it showed.** Agents that had once had 5 GiB gave a job back at 100 MiB, and said to raise `--disk`. At 1 GiB they still refused it.

**Cause.** A job's count began again only above the largest cap of the whole day.

**Fix.** Each job has its own largest cap. Any rise also lets a job that now fits download once more.

**Cost.** None.

**Test.** `TestARaisedDiskCapLetsARefusedJobGoOnWhateverTheCapWasBefore`.

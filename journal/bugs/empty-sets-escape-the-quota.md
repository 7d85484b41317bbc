# Empty sets escaped the quota

**Found by** a tester, a model, on release 0.6.0.

**How it showed.** Under a quota of 1 MiB, the pool took 3,000 sets that had no job, with 57 MiB of labels. No list showed them.

**Cause.** `openSet` checked neither room nor any count, and a list showed a set only at one of its jobs.

**Fix.** [Every set has a row](paging-skips-a-running-study.md). A new set is refused if the analyst's empty ones would not fit their quota or the disks, or if they have 1,000. The tester's script now keeps 52.

**Cost.** A study whose first job was refused shows as a row until it is deleted. Requests that come at once can pass the limit by their number.

Labels that are added later [at first escaped](later-labels-escape-the-quota.md).

**Test.** `TestSetsWithNoJobAreListedAndLimited`, in `internal/api`.

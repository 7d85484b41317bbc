# A new job repeats a page's sets

**Found by** a run of CI. [The fix of paging](paging-skips-a-running-study.md) caused it.

**How it shows.** If a first page had only sets, and a job was submitted before the second, some of those sets came again.

**Cause.** The bookmark had no bound on jobs until it had passed one. The new job then moved it back to the top of the list.

**Fix.** A list has only the jobs that existed at its first page.

**Cost.** None.

**Test.** `TestAJobThatIsNewerThanTheFirstPageBringsNoSetBack` failed without it.

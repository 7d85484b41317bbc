# Paging skipped a job that joined a set

**Found by** a tester of lists and the web page, a model. [The fix of paging](paging-skips-a-running-study.md) caused it: 0.6.0 passes.

**How it showed.** Between two pages, an old job joined a new study, or the study of a shared job was shared as a whole. Neither the job nor its study was then on any page.

**Cause.** Sets stood where they had at the first page, but jobs were folded into the sets that their reader has now.

**Fix.** One question decides both whether a set has a row and whether its jobs are folded: could this reader see the set at the first page? For that, a set notes when each reader was added. Refusing the next page after any change of readers would have needed less, but would refuse those who had the set all along.

**Cost.** A few bytes for each reader of a set. A study that is shared during a list shows there as single jobs. Readers are noted only once the rules have risen.

**Test.** `TestAJobIsFoldedOnlyIntoASetThatHasARowInItsList` in `internal/api` failed both ways without the fix.

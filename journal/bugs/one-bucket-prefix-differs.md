# Coordinators with different buckets lost jobs with one of them

**Found by** the tester `edges`, a model, on 0.4.0 (5).

**How it showed.** One coordinator had a slip in its bucket's prefix, and led while a job was sealed. `doctor` was content. With that coordinator dead, the job did not export.

**Cause.** A write to the leader's own bucket counted as safe, though nothing showed that any other coordinator could find it. The same held half-way through every move to a bucket.

**Fix.** Each coordinator's report names its bucket. One write is enough only if a majority of the voters are known to share it. Otherwise the object also goes to the others, each of which keeps it on its own shelf, until a majority has it. `doctor` calls a difference a problem.

**Cost.** While a move or an upgrade is under way, an object is written up to once for each coordinator. All must spell the bucket's host alike.

**Test.** `TestAnObjectSurvivesACoordinatorWithAnotherBucket`, `TestOneWriteServesAllWhoShareABucket` and `TestDoctorSaysThatAllIsInTheBucketOnlyIfItKnows`.

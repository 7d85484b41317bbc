# Retrying an upload kept a deleted job's files in the quota

**Found by** the tester of [the trimming of packs](shared-pack-keeps-deleted-files.md), which caused it.

**How it showed.** After `job delete`, a submission that was retried more than once a minute was refused for its quota every time.

**Cause.** Each try spared its analyst's packs from trimming for another minute.

**Fix.** That rule is deleted.

**Cost.** An upload that begins just after a deletion may send some chunks again.

**Test.** `TestJobsAreAcceptedWhileTheirPacksAreTrimmed`, whose new assertion was not seen to fail without the fix. The tester's script failed before it, and passes.

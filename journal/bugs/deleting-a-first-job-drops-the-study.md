# Deleting a study's first job deleted the study

A tester, a model, found this. The study's id and its sharing were gone, and its next job was refused.

**Cause.** A set went with its last job, even while more were to come.

**Fix,** from version 6 of the rules. It stays while more are to come.

**Cost.** None.

**Tests.** `TestAStudyOutlivesItsOnlyJobWhileMoreAreToCome` fails without the fix. The tester's script still fails as it was written, with "upload the job's files first": it expects the deleted job's kernel to stay, and a deletion removes that. With the kernel uploaded again, it passes.

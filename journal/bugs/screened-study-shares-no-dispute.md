# A screened study's jobs shared no dispute

**Found by** a tester who read the code.

**How it showed.** A study was run at `screening`, and each job was then sealed. The years job rested on nothing, so a dispute of the floods that it read did not mark it, and its own status and export looked sound.

**Cause.** `rests_on` names result hashes, and a screened job has none. The pool fixes a job's sources when it is submitted.

**Fix.** A job names its sources by their ids, with the hash of the outputs that it read. It is sealed only after them, and fails if sealing changes those outputs. See [sets-of-jobs](../sets-of-jobs.md).

**What remains.** A study that 0.5.0 screened has no such links, since nothing recorded what its jobs read. Run it again.

**Test.** `TestAScreenedStudysLaterJobsShareTheDisputesOfItsEarlierOnes` stages the dispute on a real pool. It replaces a test against a mock pool, which only looked for the link.

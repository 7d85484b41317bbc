# A right seal can stay disputed

It was what [an earlier fix](sound-seal-can-still-be-disputed.md) left.

**Found by** a reviewer, a model, in reading that fix's record.

**How it shows.** Wrong machines dispute a right seal. The operator replays it, bans them and vouches for a sound machine, but the dispute stays, and the job must be submitted again. That happens in three cases:

- Newer jobs have since taken the room for its votes, which is 3 million blocks.
- The dispute is from before release 0.7.0.
- The dispute came as its lost files were made again.

**Cause.** A dispute is lifted by counting its contradicted blocks again. `forgetOldestSealed`, in `ledger/archive.go`, drops a disputed job's votes in their turn, and in the other cases nothing marks those blocks.

**What was weighed.** Keeping the votes of every disputed job would let liars fill the coordinators' memory, since nobody need ever lift a dispute. They would have to be stored on disk, with their contradictions, as a screened job's are.
Earlier releases noted only a job's first contradicted block, so their disputes could be lifted only by checking the whole job again.

**Fix** (`ledger/uphold.go`). `tidepool uphold` asks for new evidence in place of the old votes: a job with `vouched = true` that was submitted after the dispute, and has sealed the same hash. That serves all three cases.
Lifting it as soon as such a job seals was turned down. The vouched machines may share a bug that the dissenters lack, and then any analyst could hide a true dispute by accident. So the operator asks.

A tester then found that deleting an upheld job buried it under the jobs that rest on it, so that its twin could be deleted too. It now stays, as any source with votes does, and keeps its twin. Seed 100 of the random lives failed without that.

**Cost.** The whole job runs once more on the operator's machines. The upheld job loses its votes, so later catches recheck it only through the vouched job.

**What a tester found.** At first nothing tied the two. If the vouched machine was later banned and its job disputed, the upheld seal still stood, with no votes left to recheck. The upheld job now names its twin, shares its disputes, and keeps its own analyst from deleting it.

**Tests.** Those in `internal/pool/uphold_test.go`, and the random lives in that package.

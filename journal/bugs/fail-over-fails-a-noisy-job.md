# A fail-over failed a job that the sound machines were finishing

**Found** by the model that checked the promises on real processes. About 140 of 340 connected machines had been caught, and the rest were sound. Within two seconds of a new layout of the cells, a job that was a third done failed with "too many of the pool's machines give wrong answers". It kept its work.

**Cause.** On a noisy fleet whose machines are mostly caught, a job failed at the 20th wrong answer on probation. A machine that is wrong there rests for ten minutes, but only its dispatcher knows that. So a new dispatcher tried all of them at once, and had its 20 within one shard's time. Nothing asked whether the job was advancing. Each cell also judges by its own machines, so one small cell can be mostly caught when the pool is not.

**Fix.** The job must also have settled no block, in any cell, for 10 s and 16 shard times. The first fix (b7bfbef6) started the count again at each settled block too. A job that only trickled then neither ended nor failed, as the older test showed. To log each rest would have changed the ledger, and a fleet whose machines were caught together would still relapse together.

**Cost.** A job on a hopeless fleet fails that much later. A job that a few sound machines can finish now runs on them, however slowly.

**Test.** `TestAFailOverFailsNoJobThatTheSoundMachinesCanEnd`, which fails without the fix. `TestAJobFailsOnAFleetThatIsWrongTooOften` is unchanged.

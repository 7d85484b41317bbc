# A deleted job blocked its study for good

**Found** by the model that tested flood studies. Every later run ended with a refusal of a key that the analyst had never given.

**Cause.** The job's folder kept its submission key, which the pool refuses once that job is deleted.

**Fix.** On that refusal the study draws a new key and submits again. Its other jobs are kept.

**Cost.** None.

**Test.** The end of `TestStudyOnAPool`.

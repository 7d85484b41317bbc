# A contradicted sample was counted as confirmed

**Found by** a tester, a model. A vouched job was sealed wrong, and its vouched machine was retired. wazero contradicted the seal, but `status` called all 100 shards confirmed.

**Cause.** Each trial was dismissed for lack of a vouched machine, and the count took every finished check for a confirmation.

**Fix.** The job counts the shards of such trials, and they are left out. Volunteers still cannot dispute that seal, as the manual promises.

**Cost.** None.

**Test.** The transcript `engine-trial-is-dismissed`.

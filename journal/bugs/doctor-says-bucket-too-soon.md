# `doctor` said that all data was in an empty bucket

**Found by** the tester `operator`, a model, on 0.4.0 (F6).

**How it showed.** Just after a restart with a new bucket, `doctor` said that all bulk data was in it. Deleting `objects/`, as the guide then says, lost sealed results.

**Cause.** `doctor` read a cached report. Raft calls a node leader before its ledger is loaded, so that report counted nothing as missing from an inventory that wanted nothing yet.

**Fix.** `Store.Inspect` confirms the lead, and so a loaded ledger, lists the bucket's folder, and asks every coordinator afresh. Only it names the folder. `doctor` says the words only then, with nothing missing or lost, and with every coordinator naming the same bucket.

**Cost.** Each `doctor`, and each refresh of the operator's page, lists the bucket's folder: one request for 1,000 objects. A coordinator that is down or not yet upgraded withholds the words.

**Test.** `TestAnInspectionListsTheBucketAfresh` and `TestDoctorSaysThatAllIsInTheBucketOnlyIfItKnows`.

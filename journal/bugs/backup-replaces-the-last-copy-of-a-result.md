# A backup replaced the last copy of a result

**Found by** a tester, a model, who tried this release's fixes of restores.

**How it showed.** `restore --accept-loss` went on without a job's outputs. The next `backup` then replaced an earlier one, which had their only copy.

**Cause.** The restored pool continued that backup's history, and nothing noted that its store had lost a part.

**Fix.** A restore that loses anything from its store keeps none of the earlier leaders' reigns. `backup` then leaves every earlier file alone, as it does one of another pool.

**Cost.** The operator must move the earlier backup aside. A later restore that names sources from both sides needs `--accept-loss`.

**Test.** `TestAPoolThatWasRestoredWithoutSomeValuesReplacesNoBackupThatHasThem`, in `internal/node`.

# After `new-epoch`, added keepers called sound values lost

**Found by** a tester of the operator's tools, a model, on this release's code.

**How it showed.** In a pool with a bucket and added keepers, a job's accepted values were run again while they were being copied to the new folder, and `status` said that the pool had lost them.

**Cause.** An added keeper reads through the coordinators. They looked in the folders of earlier epochs for themselves, but not for others.

**Fix.** Both kinds of read look in the same places.

**Cost.** An object that really is lost is sought in those folders by each coordinator.

**Test.** `TestAnAddedKeeperReadsWhatIsOnlyInAnEarlierEpochsFolder`.

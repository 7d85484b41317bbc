# Deleted jobs' files kept a coordinator out for good

**Found** by the tester that checked clients' histories, a model, on 0.4.0.

**How it showed.** A coordinator was down while large jobs were deleted. It came back with no room for the leader's store, gave up its own, and still had none.

**Cause.** Only a coordinator's own ledger told it which objects were dead, and a newer ledger needed the room that those took.

**Fix.** A learner whose last snapshot did not fit sends the names of its objects to the leader, and deletes those that are dead there and that no backup has pinned. It asks only once that leader has admitted it, so a disk with another history keeps its files as long as it keeps its store.

**Cost.** A new request between coordinators, which a leader of 0.4.0 does not answer. Such a coordinator still gives up its vote first.

**Test.** `TestALearnerWithoutRoomDeletesWhatDiedWhileItWasAway`, in `internal/objects`.

# Deleting a source left its screened reader unsealable

**Found by** a tester, a model. Release 0.6.0 has it too.

**How it shows.** An analyst deletes a screened job, or cancels its seal. Their screened job that read it can then never be sealed.

**Cause.** `checkWaiters` passed over screening readers, since they wait for nothing.

**Fix.** It also counts one that could still be sealed, and names it.

**Cost.** Such jobs must be deleted readers first, or as a whole study.

**Test.** `TestAScreenedJobIsNotDeletedWhileItsReaderCouldBeSealed`, in `internal/pool`.

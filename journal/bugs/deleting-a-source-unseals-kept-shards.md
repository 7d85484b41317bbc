# Deleting a source left kept shards unsealable

**Found by** a tester, a model. Release 0.6.0 has it too.

**How it shows.** A screening job had failed and kept its first shards. Deleting its source was taken in silence.

**Cause.** `checkWaiters` took that reader for spoilt.

**Fix.** One with kept shards counts.

**Cost.** None.

**Test.** `TestAScreenedJobIsNotDeletedWhileItsReaderCouldBeSealed`, in `internal/pool`.

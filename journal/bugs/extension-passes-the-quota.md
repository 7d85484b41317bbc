# Extension passes the quota

**Found by** a model, during work that was never released. Release 0.6.0 has it too.

**How it shows.** Extending a job whose `concat` rows were not declared stores them again, whatever the quota.

**Cause.** An extension copies its base's declaration, and takes over its rows with no vote, so nothing counts them first.

**Fix.** An extension declares at least what its base stores for each shard.

**Cost.** None.

**Test.** `TestAnExtensionBooksTheRowsThatItTakesOver`, in `internal/api`.

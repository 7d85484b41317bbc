# A manifest's spare could have a gap

**Found by** a model, in reading the code. A test showed it, and no real pool was tried.

**How it showed.** One write to [the spare](../spares.md) failed, and the next ones followed it. Each record is sound by itself, so after damage to the manifest that copy could have been taken for it. It takes an error of the disk, since a write to a full one waits.

**Cause.** `copiedFile` ignored the spare's errors.

**Fix.** The spare ends at its first error, as it may after a crash.

**Cost.** The rest of that manifest has no spare.

**Test.** `TestAManifestsSpareEndsAtAWriteThatFailed`, in `internal/replica/kv`.

# Slow downloads of large outputs held up small ones

**Found by** a tester of clients and agents, as the rest of [slow-exports-block-everyone](slow-exports-block-everyone.md).

**How it showed.** Seven slow exports hung another analyst's `wait` on outputs of 2 MB.

**Cause.** Reads took their memory strictly in turn.

**Fix.** Outputs of up to 16 MiB have 64 MiB of their own. Larger ones still wait.

**Cost.** Up to about 200 MiB more memory.

**Test.** `TestLargeReadsTakeTurnsAndOneAnalystCannotTakeAll`.

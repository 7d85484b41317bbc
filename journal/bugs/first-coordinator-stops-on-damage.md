# A grown pool's first coordinator exited on a damaged file

**Found** by the tester of the operator's tools.

**How it showed.** It exited at every start, as a pool's only coordinator does, though two others were well.

**Cause.** With its store unreadable it knew only the coordinators in `node.toml`, which was itself.

**Fix.** It also knows those in [`members.toml` and `added.toml`](first-coordinator-founds-again.md), and so rejoins.

**Cost.** None.

**Test.** `TestTheDamagedFounderOfAGrownPoolRejoins`, in `internal/node`. Its first version damaged the founder while the third coordinator's promotion was still under way. That change needs both earlier voters, so the pool rightly waited.

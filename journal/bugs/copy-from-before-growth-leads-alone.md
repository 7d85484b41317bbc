# A copy from before the pool grew led alone

**Found** by a tester, a model, on 0.4.0. Its script was lost, so the bug was reproduced from its description, on real processes of 0.4.0 and of this round's code.

**How it showed.** A pool grew from one coordinator to three. The first one's folder was put back as it had been when that was the only member. It took the pool as moved, and confirmed a new account alone. That was gone once the others were back.

**Cause.** A copy resumes if all voters are up, and it asked its own old roster who they are. `members.toml` knew better, but was read only before a founding, and the copy then wrote its old roster over it.

**What failed.** A copy waited while `members.toml` or `added.toml` named a coordinator that its roster lacked, and otherwise for 3 s. A host that was put back with its settings still led alone.

**Fix.** A copy never leads by itself. It [waits for `tidepool recover`](../no-guess-of-history.md), which still reads those two files to know whom to ask.

**What is left.** A snapshot of a whole machine does not show as a copy, since even its files' inodes and times are the original's. It looks like a plain restart of a pool of one, which must serve. That is the limit of [rollback-undoes-revocation](rollback-undoes-revocation.md), and a gateway or keeper that saw the growth halts such a pool.

**Cost.** A pool of one that is moved takes one more command.

**Tests.** `TestCopiesFromBeforeThePoolGrewDoNotGoOnWithoutTheLaterHosts`, in `internal/replica`. `TestACopyFromBeforeThePoolGrewDoesNotLeadAlone` and `TestAWitnessHaltsTheFirstHostOfAGrownPoolThatIsPutBack`, in `internal/node`.

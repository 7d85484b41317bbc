# A moved pool waited for coordinators that had retired

**Found** by a tester, a model, who tried to break the fix of [copy-from-before-growth-leads-alone](copy-from-before-growth-leads-alone.md). That fix caused it, and no release has it.

**How it showed.** A pool of three that had replaced three coordinators was moved with `cp`. All were up, and it never resumed.

**Cause.** Names in `added.toml` counted as later members once they could outvote the roster, but that file keeps retired hosts too.

**Fix.** `members.toml` decides alone where it exists. `added.toml` counts only for a copy that has no such note and no peer, and only with hosts that were planned after it. The message names both files.

**Cost.** If all coordinators of a pool are set up afresh, on copies from before it grew, they resumed without the later ones, until [a later fix](old-copies-resume-without-later-hosts.md).

**Test.** `TestAMovedPoolDoesNotWaitForRetiredHosts`, in `internal/replica`, and the tester's script.

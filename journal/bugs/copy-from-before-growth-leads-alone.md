# A copy from before the pool grew led alone

**Found** by a tester, a model, on 0.4.0. Its script was lost, so the bug was reproduced from its description, on real processes of 0.4.0 and of this round's code.

**How it showed.** A pool grew from one coordinator to three. The first one's folder was put back as it had been when that was the only member. It took the pool as moved, and confirmed a new account alone. That was gone once the others were back.

**Cause.** A copy resumes if all voters are up, and it asked its own old roster who they are. `members.toml` knew better, but was read only before a founding, and the copy then wrote its old roster over it.

**Fix.** A copy waits while `members.toml` names a coordinator that its roster lacks, and says so. Without that note, a lone copy goes by `added.toml`, though [not as widely as at first](moved-pool-waits-for-retired-hosts.md). A disk in doubt leaves the note alone. A copy that knows no peer waits 3 s for a call, and any lone coordinator 0.5 s. A folder that was put back in place counts as a copy too, by [its tally](rsync-copy-keeps-its-vote.md).

Adding a coordinator is also a change in the audit log, and [gateways and keepers keep a receipt](rollback-undoes-revocation.md) for it. So a copy that passes all this halts before it serves anything through a gateway that saw the growth, and within a second of any such gateway or keeper reaching it.

**What stays, and why no fix is possible.** Take a pool of one coordinator, whose whole host is copied at time T, and two runs.

1. The host is switched off at T, and the copy is started later.
2. The pool grows and confirms writes. Then all that saw this are switched off or put back, and the copy is started.

The copy has the same bytes in both runs, and hears the same. Even its files' inodes and times are the original's, if the copy is a snapshot of the machine. So the first run is also every plain restart of a pool of one, which must serve. Any program that does so serves in the second run too. No step of the growth can prevent it, since the copy was taken before.

**A second reader's verdict.** Another model checked this proof, and found it sound for a snapshot of the machine. It does not cover a host that is put back file by file, as in the test, since the coordinator then sees that its files are copies. But a second pair of runs does: that host has the same bytes as one that was moved, or whose folder was only given to `chown -R`, as a container's start may do each time. That those resume without an operator is [a choice](old-copies-resume-without-later-hosts.md), so for such a host this is no proof. The argument holds for any number of first hosts. Where something outside the copies knows better, [they now wait](old-copies-resume-without-later-hosts.md).

**Cost.** A pool of one starts 0.5 s later, or 3 s after a move. One that is moved without its note, while later hosts are planned and silent, waits until `added.toml` is deleted, and says so.

**Test.** `TestACopyFromBeforeThePoolGrewDoesNotLeadAlone` and `TestAWitnessHaltsTheFirstHostOfAGrownPoolThatIsPutBack`, in `internal/node`. `TestKnownBug_copy_from_before_growth_leads_alone`, in `internal/replica`, fails on what stays.

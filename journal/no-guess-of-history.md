# A pool does not guess that its history is current

## The problem

[timeline.md](timeline.md) left two guesses in place, and each had since got more rules.

- Copies of the data folders resumed by themselves if all their voters were up. Later rules had them wait for hosts that two notes named, but not for retired ones. One more let them resume beside an empty disk if the tallies showed that an earlier copy had ended in a halt.
- Two pools that met were ranked by their restores, their former epochs, their generations and their dates.

Four known bugs were left, and each record showed two runs that the servers cannot tell apart: [old copies](bugs/old-copies-resume-without-later-hosts.md), [a copy from before a growth](bugs/copy-from-before-growth-leads-alone.md), [a spare](bugs/moved-pool-waits-for-a-spare.md) and [a restore that was given up](bugs/given-up-restore-halts-the-chosen-pool.md). So no further rule could help.

## What was chosen

**Copies wait for `tidepool recover`.** It takes the same survey as for a restore, and one function, `Survey.Check`, decides on both. A coordinator stands in the way if it is silent, empty, damaged or unknown to the copies, or if its tally shows later writes than its copy has. The operator may give up a host without a vote by name, but [every voter must have a sound log](bugs/old-copies-bring-back-a-token.md). A disk in doubt no longer writes its tally, so this evidence outlasts a restart.

**The copies keep their epoch.** Receipts, peers' marks and the bucket's marks therefore still catch an operator who is wrong.

**Two pools that meet both halt,** unless one can show that an operator gave up the other's very epoch. `Claim.YieldsTo` is that rule. A restore keeps what it gives up in the roster, since it may run under any version of the rules.

## The options

Only the chosen design was built.

| Option | Why not |
|---|---|
| Confirming copies starts a new epoch, as a restore does | That voids every receipt. Old copies would then serve with a revoked token, where they now halt. Every move would also copy the whole bucket to a new folder. |
| An operator may let folders go on that are behind their tallies | This was built first, and brought revoked tokens back. |
| `tidepool up` waits too | One person runs all of its disks, and names the folder. Unpacking a stored pool and starting it would stop working. It passes no `--lost`, so it still waits on folders that have gone back in time. |
| Gateways and receipts go by exact epochs too | Earlier releases have not kept the lists, and a gateway that was down during `recover` would refuse every restore. They keep comparing generations. |

## What it costs

- A move, or a `chown -R` of most data folders, takes one more command. A container that changes its data's owner at each start must stop doing so.
- A sound restore halts along with its source, if that has had an epoch which no node could tell `recover` of. Before, it went on if the clocks agreed.
- A restore that release 0.6.0 or 0.7.0 made has not noted its source's epoch. If that source had itself been restored or given a new epoch, and still runs, both halt.

## Wrong guesses

- I meant to take what a restore gives up from the ledger. But the entry that confirms a restore of an older backup is applied under that backup's rules, which do not note it.

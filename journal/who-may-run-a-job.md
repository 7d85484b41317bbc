# Who may run a job

## The problem

A job's group was worked out once, when it was submitted. But a job can run again long after that: for a recheck, an idle check, a seal or a stop. By then its study may have been kept to a group. And release 0.5.0 stored readers of a group's result with no group at all. Testers found eight ways for a group's data to reach other machines.

## The options

| Option | Why, or why not |
|---|---|
| Guard each way in which a job can run again | That is what 0.6.0 did, and each new way was a new leak. |
| Rewrite the stored groups whenever a set's changes, and once in the upgrade | It changes what a command does, so it protects nothing until the last coordinator is upgraded. |
| **Work the group out whenever the leader takes a job on** | It changes no stored record, so it holds in mid-upgrade, under any upgraded leader. |

Only the last was built, and it was not timed. It reads a job's sources once when the job gets work or a round of checks, and once for each job at work when a set that has jobs is opened again.

## The rule (`ledger/groups.go`)

A job keeps to the group that it or any of its sources was submitted in. If there is none, it keeps to the group that their sets have now. The second is the weaker, since such data was once public, and it must not strand a reader that has a group of its own.
If that leaves two groups, no machine runs the job, and it says so.

`TestNoLeaseLeavesTheGroupOfItsJobOrItsSources` sends random requests through two upgrades, with bans and changes of leader, and checks every lease. A gateway serves a job's files only to a machine that has been leased it, which the test does not check.

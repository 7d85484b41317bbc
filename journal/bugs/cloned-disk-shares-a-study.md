# A cloned disk shares a study

**Found by** a reviewer, a model, in reading [an earlier record](copied-study-still-joins-its-original.md).

**How it shows.** A study's folder on a clone of its whole disk joins the original's set. Deleting either study then deletes both.

**Cause.** A folder is known by its inode and date of birth, and a clone has the same.

**Fix** (`models/flood/set_key.go`, `internal/folderid`). On Linux the note also names the machine, by its host name and `/etc/machine-id`. A folder on another machine is a copy. So is one whose original is still at the note's path, on another device, as with a snapshot.

| Option | Why, or why not |
|---|---|
| Go by the host's name everywhere | A container has a new name in each run, a shared folder has many hosts, and a Mac's name changes with its network. Each run would be computed afresh. |
| Go by the file system's id | A clone has that too. |
| Leave a new mark on the pool and in the folder at each run | That finds only the second of the two to run. If the clone runs first, the original's jobs are in its set all the same. |
| Take a folder for a copy wherever its machine is unknown | It was tried. In a container, on macOS and on Windows a study could then never be resumed, and the known bug's test still failed. |
| Go by the host's name on Windows | A virtual desktop mounts one profile's disk under another name each day. |
| **Go by the machine, outside containers and on local disks** | Chosen. |

**Cost.** A study is computed afresh if its Linux host is renamed, or its disk moves to another host. Its earlier set stays on the pool.

**Test.** `TestACloneOnAnotherMachineGetsItsOwnSet`, in `models/flood`. No real clone was mounted, so the rule for a snapshot beside its original has no test.

**What that left.** A clone still passes for its original in a container, on macOS and Windows, and on a machine with the original's name and id. No rule can mend the last. All that the program can read there is what it would read in the original after a restart. So it must do the same in both, and the original must keep its set. To part such a clone from its original, delete each `set.key` in its results folder before you run it.

**Second fix** (`ledger/setdeletion.go`). That clones look alike does not mean that a deletion must take both. The pool now refuses to delete a study that has had several runs, until the analyst says which: all, those that the latest run does not use, or those that it added. The last two never take a job that the other side has used, unless the two ran at the same time: jobs do not say which run submitted them.
It costs one more word whenever a study was run twice. `TestDeletingAStudyTakesOnlyTheRunsThatAreNamed`, in `internal/pool`, fails without it.

# A halted pool wiped the newer disks that it had asked for

**Found** by a tester, a model.

**How it showed.** All coordinators ran on earlier copies until a receipt halted the pool. The operator put the newer folders back one at a time. Each was emptied as it came, and `doctor` said that all were up.

**Cause.** Marks order two disks by their counts of starts and writes. The copies had passed the newer disks in both, so those counted as old.

**Fix.** A disk whose [history has forked](witness-is-wiped.md) is a witness, whatever the marks say. That needed two more things. A disk in doubt applies nothing, so its history is now read from its log as well as its checkpoint. And members neither believe nor store marks or rosters from another history, or the newer disks would accuse each other. `doctor` now gives the witness's advice, where it said to replace it.

Once all the newer folders are back, a restart of all coordinators resumes the pool. A disk that went back unseen is no longer found old by the witness, so the leader stays, and halts the pool.

**Cost.** A start reads the log after the checkpoint once more.

**Test.** `TestNewerDisksThatComeBackInTurnAreKept`, in `internal/replica`, and the tester's script.

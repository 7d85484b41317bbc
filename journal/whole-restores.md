# A restore is whole, or says what it lacks

**The problem.** A restore from a data folder copied the objects that it found there, and reported success. But an object is confirmed once a majority has it, so even a sound folder can lack a sealed job's files. The operator learnt of that from a failed export, perhaps after the other folders had been thrown away. A script showed it by deleting one folder's `objects/`.

**Options.**

| Option | Why not, or why |
|---|---|
| Confirm an object only on all disks | One dead coordinator would stop the pool. |
| Compare with the stored checkpoint alone | The checkpoint is up to 10 s old, so the newest jobs would not be checked. Those are the ones that a folder most likely lacks. |
| Let the running pool find out, as before | By then the choice of folders has been made. |
| **Load the ledger, apply the log's tail in memory, and ask it for its objects** | Chosen. It runs the pool's own rules, so it cannot disagree with the pool. It costs one load of the ledger. |

**Several sources.** The ledger comes from the newest, ranked as an election ranks logs, so any majority of folders has every confirmed write. Objects come from whichever source has a sound copy. If the newest folder's store is damaged, its log is put on top of another source's store, which may be a backup's, provided that the log holds that store's last entry. A source of another group is never ranked, since terms say nothing across a restore. It still gives objects, because their names are hashes.

**What counts as a loss.** A job's kernel, inputs, report or result, or later entries that no store can be found for. An open job's own values do not count, since their shards run again. Nor does an upload that no job uses.

**What is left.** A bucket's objects are listed, and not read. An older folder of a pool with a bucket may name a job whose inputs were [only moved](bugs/shared-pack-keeps-deleted-files.md#in-a-bucket). Telling those apart takes the job's indexes, so the restore names them too, and says that they may come back.

**Test.** `TestARestoreIsWholeOrNamesTheJobsThatItLacks`. Three older tests restored from incomplete sources without a word, and now have to accept the loss.

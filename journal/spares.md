# Spares of a store's files

**The problem.** [One bad sector could make a store useless](bugs/damaged-record-voids-a-store.md) to a restore.

| Option | Why not, or why |
|---|---|
| A second copy of the vital records, under other keys | A small table has one block, so both copies would lie in it. It does nothing for a table's index or the list of files. |
| Find a bad byte from its block's checksum | Disks lose whole sectors. |
| Parity only for tables | It was built first, but [vital records can lie in blob files](bugs/aged-checkpoint-has-no-spare.md). |
| **Parity for each table and blob file, and a copy of the list of files** | Chosen. It mends any run of 60 KiB, or of a sixteenth of a larger file, and takes 6.4% of a large file's room. |

A spare is a file of its own, which earlier releases ignore. Only a restore reads parity: a running pool mends a store from another coordinator, and should hear of a failing disk. Spares are not synced, so no flush waits for the disk again. The check after each start writes any parity that a crash or an earlier release has left out.

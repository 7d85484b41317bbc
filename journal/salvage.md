# A restore saves all that is sound

**The problem.** Backups and restores are used when disks fail, and each of their readers ended at its first error. Now each goes on, and says what it has skipped. The restore then asks the ledger what that costs.

**A backup's ledger.** An object stands alone, but a ledger that lacks one record may be of no use. A small pool's whole ledger was one chunk under one checksum.

| Option | Why not, or why |
|---|---|
| Skip the damaged chunk | Kept, for format 2 and for wide damage. It saves nothing if the chunk holds more than values and votes. |
| Find a bad byte from the chunk's CRC | A MiB has 2^28 such errors among 2^32 sums, so about 6% of wider damage would be mended wrongly. |
| Write the snapshot twice | It doubles the largest part of most backups. |
| Reed-Solomon codes | They mend more scattered damage, but would add a library to the volunteers' program. |
| **One block of XOR for each eight** | Chosen. It takes 12.6% more, and mends any run of 28 KiB. Two separate bad blocks among the same 72 defeat it one time in nine. |

Only the last was built. The other figures are computed.

**A folder's ledger.** The restore takes the newest entry that any source has, and goes back through the logs until it meets a store. The empty store of the founding counts as one, so a pool whose log is under 128 MiB can do without any. It fills that store's gaps in this order:

1. A store of the same log index gives any record.
2. Any other store of the pool gives values that cannot differ: those of a job with the same result, or with the right hash.
3. Any other store gives an earlier state of a lost job, file or account.
4. The index is made anew. A job gives up its votes if it has lost any.

If a job is then harmed, the restore tries the other stores first. If the ledger cannot be loaded, it gives that store up, which is [a known bug](bugs/damaged-record-voids-a-store.md).

**The test.** `TestARestoreSavesAllThatIsSoundAndNamesTheRest` flips, zeroes and cuts backups, logs, stores and objects, then restores, starts the pool and reads every job. A job must be whole or named, and may be named only if some object of its has no sound copy, or the ledger may have none. Its first 1,000 cases found one fault: an object was lost with its heading. The restore now finds such an object by its size. All 1,000 then passed. In 545 every job came back whole, in 297 some were named, in 82 the restore named a source whose later changes were lost, and in 76 no source had a usable ledger. Now that the folders in a third of the cases have [spares](spares.md), those figures are 570, 307, 89 and 34. CI runs eight, and `-damage-cases` asks for more.

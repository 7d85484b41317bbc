# A store with one bad bit could be neither backed up nor restored

**Found by** a tester, a model, on 0.6.0.

**How it showed.** `doctor` asked for a backup, which failed. So did a restore from the folder, or from three folders with different flaws.

**Cause.** Both copied the store in one scan, which ended at the first bad block.

**Fix.** The scan goes on, and notes each gap. A restore fills the gaps from other sources or from a log, and names the jobs that still lack something. See [salvage.md](../salvage.md), and [what is left](damaged-record-voids-a-store.md).

**Cost.** A sound store is now read once, where it was read twice. A damaged one may be copied twice, and each other source is then read once more.

**Test.** `TestAFlawedStoreCostsOnlyTheJobThatItTouches`, `TestSalvageGivesEachRecordOrAGapAroundIt` and `TestALostRecordCostsAtMostItsOwnJob`.

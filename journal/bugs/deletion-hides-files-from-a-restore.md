# A deletion hid a backup's files from a restore

**Found by** a tester, a model, on 0.6.0.

**How it showed.** A sealed job could not be exported after a restore from newer folders and an older backup, though the backup had all its files.

**Cause.** A deletion moves the chunks that others need to a new pack. The restore went by the names of objects alone.

**Fix.** The restore reads the tables of the other sources' packs, and cuts a lost pack from one that has all its chunks. It also takes the same bytes under another stamp.

**Cost.** If a pack is lacking, each source is read a second time.

**Test.** `TestARestoreNamesWhoeverLacksAnObjectAndFindsMovedFiles`.

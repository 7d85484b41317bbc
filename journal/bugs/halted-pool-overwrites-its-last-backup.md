# The backup of a halted pool replaced the only copy of its lost writes

**Found by** a tester, a model, on 0.6.0.

**How it showed.** After a rollback, the nightly `backup pool.backup` exited with 0, and a sealed job was gone for good.

**Cause.** The command spared an existing file only if the new backup lacked objects.

**Fix.** It compares the two backups' histories, as a restore does, and keeps a file that has changes which the new one may lack. Asking whether the pool has halted would have missed a rollback that nobody has noticed, one after `new-epoch`, and a restore from an earlier backup.

**Cost.** After such an event, a nightly backup to a fixed name fails until the old file is moved aside. So does one over the backup of another pool.

**Test.** `TestABackupKnowsOneThatHasChangesWhichItLacks`.

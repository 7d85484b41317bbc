# An agent with a damaged key and status could neither leave nor join

**Found by** a tester, a model, as it tried to break [an earlier fix](leave-deletes-own-files.md).

**How it showed.** With both files emptied, `leave` and `join` each took the folder for a volunteer's own.

**Cause.** Sound terms vouched only for the key's file, and not for the rest.

**Fix.** Sound terms beside a key's file show that the folder is an agent's.

**Cost.** None.

**Test.** `TestAHomeWithADamagedKeyAndStatusCanBeLeft`.

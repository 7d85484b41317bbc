# An export verified with its raw files exchanged

**Found by** a model tester of release 0.4.0. Only the find's name was kept, so the case was made again from the code, and shown on the programs of 0.4.0.

**How it showed.** With `files/10.tif` and `files/100.tif` exchanged, in the archive and in its manifest, `flood verify` passed. So the folder that a regulator unpacked was not the study that had been checked.

**Cause.** The manifest could give any part for any name.

**Fix.** A file's part must be the one that its name gives, in exports of every method.

**Test.** `TestAnExportWhoseRawFilesChangedPlacesIsRefused`.

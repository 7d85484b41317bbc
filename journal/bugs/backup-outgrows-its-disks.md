# A full pool's backup did not fit an empty disk of the same size

**Found by** a tester of the operator's tools.

**How it showed.** Three disks of 300 MiB held 257 MiB each, with a paused job of large values. Its backup had 276 MiB, and `restore` onto such a disk failed with "the coordinators' disks are full".

**Cause.** Each value of an unfinished job is on all disks but one. A backup has them all, and a restore writes them all to one disk.

**Fix.** A backup puts those objects last, after a mark. A restore leaves out any of them that do not fit, and says so. Their shards run again.

**Cost.** Those runs. A backup of 0.4.0 has no mark, so it still needs a disk that holds all of it.

**Test.** `TestInterimObjectsComeLastInAnArchive`, and the tester's script, `scenarios/backup-outgrows-its-disks.py`, which failed without the fix.

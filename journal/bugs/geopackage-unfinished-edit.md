# A half-made edit of a GeoPackage was read, and saved edits were missed

**Found by** a tester who tried other projects' bug reports on Tidepool.

**How it showed.** After a crash in mid-edit the loss was 20.4 million for 11.9. Through a symbolic link, edits that were still in the `-wal` file went unseen.

**Cause.** The file is opened as immutable, so that it alone is the study's input. The only check was for a `-wal` file, beside the link.

**Fix.** The link is followed, and a `-journal` that is in use is refused too. One that SQLite keeps empty between edits is not.

**Cost.** None.

**Test.** `TestAGeoPackageInMidEditIsRefusedUnderAnyName`.

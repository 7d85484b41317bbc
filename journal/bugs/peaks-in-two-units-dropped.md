# Peaks in a second column were dropped

**Found by** a model tester of release 0.4.0. Only the find's name was kept, so the case was made again from the code, and shown on the programs of 0.4.0.

**How it showed.** A record with 15 years under `peak_cfs` and 15 under `peak_m3s` was fitted to the second 15.

**Cause.** Only the first column with a known name was read, and empty peaks are left out.

**Fix.** A peak that only another column has is refused, and so are two that disagree. So is a row whose column `unit` names another unit, and a flow under another parameter code. The same check now covers the observed levels of `flood solve --points`.

**Test.** `TestNoPeakIsDroppedOrCountedInSilence`.

# Lost files of a screened job never return

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** A screened job's lost files are never made again if one of its sums is lost too.

**Cause.** `startMender` in `internal/pool/ledger/mending.go` has the mender inherit every page whose files are whole, even if that page's value is lost, and no run can bring an inherited value back. It has also closed the screened job, which until then could have run that block again.

**Fix.** If a running mender is to inherit a lost value, the leader names such pages in `LoseCrates`, and the ledger replaces the mender with one that runs them too. That also frees a mender that 0.6.0 left stuck, and one whose sum is lost later. It needs version 6 of the rules.

**Cost.** The first mender's runs are lost.

**Test.** `TestLostFilesAreMadeAgainThoughASumIsLostToo`.

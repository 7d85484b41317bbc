# `agent status` hid a full disk, and a failed PAC file

**Found by** testers of the clients and of the pool's edges.

**How it showed.** On a full disk the status stayed at `waiting`, and `agent pause` failed. A PAC file that gave 404 was never named.

**Cause.** Each status and each change of terms needed a new file. Every failure of a PAC file became an empty list of proxies, which is no error.

**Fix.** If the status or the terms cannot be replaced, they are written over in place, which needs no new block. A PAC file that cannot be fetched, or names no usable proxy, is named among the ways that failed.

**Cost.** None. A file system that copies on write may refuse that too; only tmpfs was tried.

**Test.** `TestAFullDiskHidesNoStatusAndRefusesNoPause` and `TestAPACFileThatFailsIsNamed`.

# A run of lost objects made `backup` save nothing

**Found by** a tester of the operator's tools, a model.

**How it showed.** A bucket that answers in 0.1 s had lost 100 objects. Each backup ended after 30 s with "no answer in time".

**Cause.** The search for each takes several requests, and the backup wrote nothing for it.

**Fix** (`objects/archive.go`). An empty object stands for each lost one, and a restore skips it. [The fix for one slow object](slow-object-ends-backup.md) covers only ten minutes.

**Cost.** About 80 bytes for each.

**Test.** `TestAnArchiveIsNotSilentOverLostObjects`, and the tester's script.

# A copy of a study still joined its original's set

A tester, a model, found this. If the original folder had been renamed, or had the same path on another host, a copy joined its set. Deleting the copy then deleted the original's sealed jobs.

**Cause.** The note of a set's key had a host and a path, and those say nothing of which folder is which.

**Fix** (`models/flood/set_key.go`, `internal/folderid`). The note has the folder's identity in its file system: its inode and date of birth on Linux, and its number on macOS and Windows. A rename keeps that, and no copy does. The rules about hosts and paths are gone. [Notes of earlier releases](copy-of-an-old-study-takes-its-jobs.md) have no identity.

**Cost.** A folder that moves to another disk is a copy, and is computed afresh. So is one on a file system whose numbers change when it is mounted again. Nothing is lost by that.

**What it cannot tell.** [A clone of a whole disk](cloned-disk-shares-a-study.md) has the very same folders.

**Tests.** `TestAMovedFolderKeepsItsSetAndACopyGetsItsOwn` copies, renames and deletes folders at random among four names. It fails if the identity is not compared. The tester's script passes. The code for macOS and Windows was only built.

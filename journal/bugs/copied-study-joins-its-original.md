# A copied study joined its original's set

Found by a tester who had not written the sets, on real processes, before they were released.

A study's set was named by a random key in its results folder. Copying a study's folder is the usual way to begin another, and the copy had the same key. So the new study became another run of the old one. Every analyst with whom the old one was shared could read the new one's jobs and report. Its row replaced the old one's, and deleting it deleted the old one's jobs, which could then no longer be exported.

The key's note now also has the host and the folder's real path. A folder at another path keeps the key only if it is on the same host and the noted folder no longer has that key. That is a move. Anything else is a copy, and gets a new key.

Binding the key to the path alone was simpler, but renaming a parent folder would then compute a whole study again. A file's inode would tell a move from a copy exactly, but is not stable on every network drive.

Two kinds of copy still look like the original: one at the very same path on another host, and one whose original was renamed or removed before the copy's first run.

`TestAMovedFolderKeepsItsSetAndACopyGetsItsOwn` covers it.

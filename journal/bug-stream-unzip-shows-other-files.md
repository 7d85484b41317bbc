# Stream unzip shows other files

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](bug-zip-shows-other-files.md).

**How it shows.** An input that holds ZIP records can make a tool that reads an export as a stream unpack other files than `replay` checked.

**Cause.** A stored entry's size follows its bytes, so such a tool must guess where the entry ends.

**A fix to try.** Put each stored entry's size in its local header, in new exports.

**Test.** `scenarios/known-bug-stream-unzip-shows-other-files.py` is expected to fail.

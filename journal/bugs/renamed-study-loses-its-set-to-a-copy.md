# A renamed study lost its set to a copy

**Found by** a tester, a model. Release 0.6.0 has it too.

**How it shows.** A folder of 0.6.0 was renamed, and a copy put at its old path. The original then began another set.

**Cause.** Any folder at the noted path that had the same key passed for the original.

**Fix.** One that was made after this folder's note does not.

**Cost.** Only Linux can tell.

**Test.** `TestANoteNamesItsPathAndACopyAtThatPathIsNoOriginal`, in `models/flood`.

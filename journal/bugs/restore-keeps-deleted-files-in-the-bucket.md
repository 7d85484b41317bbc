# A restore left a second copy of every object in the bucket

**Found by** a tester, a model, on 0.6.0.

**How it showed.** A job was deleted after a restore, and its input stayed in a folder `0/` for good.

**Cause.** A restore cannot know the next epoch, so it wrote to that folder. A pool deletes only in its own.

**Fix.** Each restore has a folder that is named for the group which it makes. That group's leader empties it once it has copied all, and a restore that fails does so itself. One shared folder could not be emptied, since another restore may be waiting there.

**Cost.** A new leader lists one more folder. A restore that is killed or never confirmed leaves its folder, as earlier releases have left `0/`.

**Test.** `TestARestoreLeavesNoSecondCopyInTheBucket`.

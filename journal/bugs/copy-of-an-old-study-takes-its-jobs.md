# A copy of a study of 0.5.0 took the original's jobs

A tester, a model, found this. The copy's set took in every job that its folder noted. Sharing the copy showed those jobs, and deleting it deleted them.

**Cause.** A folder of 0.5.0 has nothing that tells it from its copy.

**Fix** (`models/flood/set_key.go`). A folder with no [identity in its note](copied-study-still-joins-its-original.md) owns a noted job or set only if the note was written as that was submitted. It goes by when the note's inode last changed, which no copy keeps, and allows for the pool's clock.

**What failed.** To take every old folder for a copy was simpler. But its unfinished jobs would then go on outside a group that the study is given later, and its readers would lose it.
The first fix went by the folder's date of birth. A second tester copied a study over an older trial, which then took the original's set. They also parted a study from its set with a clock that was 20 s fast.

**Cost.** A study of an earlier release begins a new set when it is next run on Windows, or if its files' owner or mode has changed since. A copy that was made within about two seconds of a submission still passes for the original.

**Tests.** `TestANoteOfAnEarlierReleaseCountsOnlyIfItIsAsOldAsWhatItNames` fails without the fix, and the three scripts pass.

# A seal was refused once its source was deleted

A tester, a model, found this. [A fix](seal-reads-unshared-files.md) caused it. A colleague's deleted job passed for one that was no longer shared.

**Fix.** A job that exists may go on with the files of a deleted source. That costs nothing.

**Tests.** `TestAnEndedShareGivesNoNewWorkButAKeyStillFindsItsJob` fails without the fix, and the tester's script passes.

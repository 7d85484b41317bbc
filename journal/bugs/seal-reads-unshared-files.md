# Resuming or sealing a job read files that were no longer shared

A tester, a model, found this. After a share had ended, `job resume` and `seal` still had volunteers run a colleague's job on the owner's files.

**Cause.** Only a submission asked whether its analyst may read them.

**Fix.** Both ask.

**Cost.** Such a job stands until the files are shared again. One that is running when the share ends runs to its end.

**Tests.** `TestAnEndedShareGivesNoNewWorkButAKeyStillFindsItsJob` fails without the fix, and the tester's script passes.

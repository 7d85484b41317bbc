# After a kill, `replace-keys --finish` skipped its check

**Found by** a tester, a model, on 0.6.0.

**How it showed.** The first step was killed as it removed `.next-keys`. The second then retired the old key while a coordinator still used it, and dated neither key.

**Cause.** The check took any such folder for a step that was yet to finish. The step itself did so only if the folder was whole.

**Fix.** Both now load the folder, and it is renamed before it is removed.

**Cost.** None.

**Test.** `TestWhatIsLeftOfAFinishedStepDoesNotSkipTheCheck`.

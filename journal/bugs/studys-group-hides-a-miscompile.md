# A study's group kept its earlier seals from being checked

**Found by** a tester, a model. Release 0.6.0 has it too. Once a study had a group, its earlier jobs got no checks, even after their engine was found faulty. A wrong seal stood, and an extension was sealed on it.

**Cause.** Checks once went to any machine, so two rules withheld them from such jobs. Those outlived the fix that keeps every run to its job's present group.

**Fix.** Both rules are gone. The checks run where a recheck would.

**Cost.** The group's machines do the checks that those jobs were still owed.

**Test.** `TestAStudysEarlierSealsAreCheckedInsideItsNewGroup`.

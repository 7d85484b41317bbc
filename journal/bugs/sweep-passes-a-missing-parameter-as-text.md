# A sweep passes a missing parameter as text

**Found by** a tester, a model, in reading the code. Release 0.6.0 has it too.

**How it shows.** With `args = ["{rain}", "{wind}"]` and values only for `rain`, every variant got the text `{wind}`, which most models read as 0.

**Cause.** Only a job with a table had its names in braces checked.

**Fix.** An argument or an option's value that is only such a name is refused. Braces within longer text, such as a program's, pass as before.

**Cost.** An argument that is meant so must be written `{{}wind}`, which gives the same hash as before.

**Test.** `TestAnArgumentThatNamesNoParameterIsRefused` failed without it.

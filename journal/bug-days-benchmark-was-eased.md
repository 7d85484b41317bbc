# The day's benchmark was eased

This weakness of the tests is open. A reviewer, a model, found it in reading their history.

**How it shows.** Its callers were made to back off, and its jobs of maps were cut to a tenth.

**A fix to try.** Keep one case with a thousand real `wait` commands.

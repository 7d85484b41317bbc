# The Python example bends two values

**Found by** a tester, a model. Release 0.6.0 has it too.

**How it shows.** `whole_inputs = "false"` counted as true, and a seed that was written as a float lost its digits past the sixteenth. The commands refuse both.

**Cause.** The example reads those two itself, so the pool could not refuse them.

**Fix.** It refuses the first, and leaves a float of over 2^53 for the pool to refuse. `seed = 1e3` still means 1000.

**Cost.** None.

**Since 0.8.0** [a package](../python-package.md) that runs the command has replaced the script, so its test is gone too.

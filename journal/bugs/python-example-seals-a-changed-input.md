# The Python example sealed a changed input

A reviewer, a model, found this in reading [an earlier record](python-example-shifts-files.md). `submit.py` submitted an input's old bytes if the file changed during the upload, but kept its size and time.

**Cause.** It compared only names, sizes and times before it submitted.

**Fix.** It compares each file's hash too, which reads the inputs twice more.

**Since 0.8.0** [a package](../python-package.md) that runs the command has replaced the script, so its test is gone too.

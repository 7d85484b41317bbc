# `submit.py` gave up on files that the pool had cleared

**Found by** a tester, a model, by reading.

**How it showed.** In a test that drops the first uploads, it ended with "upload the job's files first". A pool clears unused files after about an hour, and cutting a large input can take that long on every try.

**Cause.** It took the 409 for final.

**Fix.** It uploads the files in `missing` again, without cutting them again, and submits up to three times.

**Cost.** It keeps the kernel and each input's index in memory until the job is made.

**Since 0.8.0** [a package](../python-package.md) that runs the command has replaced the script, so its test is gone too.

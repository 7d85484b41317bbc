# `submit.py` sealed shifted files if one was saved meanwhile

**Found by** a tester, a model.

**How it showed.** One file of a folder was saved with a line more while `submit.py` cut an earlier one. The job was sealed, and a later file that nobody had touched had other bytes.

**Cause.** It listed the sizes first, then joined the files as they were by then, and cut them by the old sizes.

**Fix.** It takes exactly the listed size from each file. Before it submits, it compares the names, sizes and times of all inputs with those at its start. The Go client already does both.

**Cost.** An input that is only touched stops it. Unlike the Go client, it does not hash the files a last time, so it misses a late write that keeps both size and time.

**Since 0.8.0** [a package](../python-package.md) that runs the command has replaced the script, so its test is gone too.

# A run replaced the files that it was reading

A tester, a model, found this in 0.6.0. `run day2.toml --files kept` wrote over day 1's files, which were its input. It stopped part-way, and left a mixture of both days.

**Cause.** Nothing compared what a command writes with what its job reads. `run -o`, `sweep run -o` and `shard --keep` had the same fault.

**Fix.** A job lists every file that it reads (`Job.Paths`), and each of those commands refuses to replace one. Files are compared by identity, so links hide nothing. If the folder exists, that costs a look at each input file.

**Test.** `overwrite.txtar`.

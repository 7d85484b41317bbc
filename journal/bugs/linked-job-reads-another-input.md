# A job that was named through a link read another input

A tester, a model, found this in 0.6.0. With `latest` linked to `2027/town`, the input `../rain.txt` of `latest/job.toml` was the file beside the link.

**Cause.** `filepath.Join` cancels `..` against the link's name. Folders that flags name had the same fault.

**Fix.** Package `syspath` follows the links before a `..`, as the system does.

**Test.** `TestAPathNamesWhatTheSystemFinds` over random paths, and `overwrite.txtar`.

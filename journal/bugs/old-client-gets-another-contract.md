# An older client got another contract

A tester, a model, found this in an unreleased fix. For a job with `workdir`, 0.6.0's `run` and `submit` gave different hashes, and in mid-upgrade its job was refused.

**Cause.** The API gave [version 4](go-kernel-reads-another-file.md) to a caller who had not asked for it.

**Fix.** The caller must send `revised_sandbox`, as the commands and `submit.py` do. So an unchanged program or script keeps version 3, with its hashes and its faults.

**Test.** `TestAJobOfVersion3KeepsItsSandbox`.

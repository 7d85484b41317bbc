# An upgrade refused jobs with a working folder

A tester, a model, found this in an unreleased fix: a pool in mid-upgrade refused 0.6.0's jobs with `workdir`. It is fixed. It has the cause, fix and test of [old-client-gets-another-contract](old-client-gets-another-contract.md).

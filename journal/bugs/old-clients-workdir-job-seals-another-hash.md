# An older client's job sealed another hash

A tester, a model, found this in an unreleased fix: 0.6.0's `run` and `submit` gave different hashes for a job with `workdir`. It is fixed. It has the cause, fix and test of [old-client-gets-another-contract](old-client-gets-another-contract.md).

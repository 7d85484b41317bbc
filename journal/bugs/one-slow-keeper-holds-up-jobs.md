# One slow keeper held up jobs

A tester, a model, found this in an unreleased fix. It is fixed. Its cause, fix and test are under [one-slow-link-holds-up-jobs](one-slow-link-holds-up-jobs.md).

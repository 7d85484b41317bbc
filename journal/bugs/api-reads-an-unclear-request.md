# The API read an unclear request one way

**Found by** a tester, a model.

**How it shows.** `GET /jobs?labels=x` listed every job. A body with `shards` twice took the last, and a seed in Windows-1252 became another seed.

**Cause.** Unknown names in a query were ignored, and package json is lenient.

**Fix.** A list of jobs refuses them, and a body must be strictly valid.

**Cost.** A script that sent such a request must correct it.

**Test.** Three cases in `internal/api/unsound_test.go`.

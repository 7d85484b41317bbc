# A misspelt filter listed every worker

**Found by** a tester, a model. Release 0.6.0 has it too.

**How it shows.** `GET /workers?owners=x` listed all workers.

**Cause.** [Only the list of jobs](api-reads-an-unclear-request.md) refused unknown names.

**Fix.** Every list that has pages does, in one place.

**Cost.** None.

**Test.** That place has its test in `internal/api/unsound_test.go`.

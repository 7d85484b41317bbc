# `agent set` undid a pause

**Found by** a tester of volunteers' terms, a model. Release 0.6.0 has it too.

**How it showed.** With `agent pause` and `agent set` at the same instant, 40 of 200 confirmed pauses were lost.

**Cause.** Each command read the settings, changed them and replaced the file, with no lock.

**Fix.** They take turns, by a lock on `settings.lock`. The agent's own lock would not do, since a running agent holds it.

**Cost.** One more empty file. A command goes on without the lock after three seconds, or if it cannot make that file, since a pause must never be refused.

**Test.** `TestAChangeOfTermsUndoesNoPauseThatCameMeanwhile`, in `internal/agent/volunteer`, failed without the fix.

# A replay can run unconfined

**Found by** a model, in making [the fix that left it](bug-replay-runs-kernels-unconfined.md). This bug is open.

**How it shows.** Where the program cannot start itself, or the system confines no process, `replay` warns and runs a stranger's kernel inside the engine alone. `submit` and `estimate` always try the analyst's own kernel in that way.

**Cause.** Two promises meet there. A replay is confined by default, and an export replays wherever the program runs, which includes macOS and emulators.

**Why it is open.** Refusing would stop every replay on macOS, which is ordinary work. A fix needs a confinement for that system, and a machine to try it on.

**Test.** `scenarios/known-bug-replay-can-run-unconfined.py` is expected to fail.

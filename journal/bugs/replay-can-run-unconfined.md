# A replay can run unconfined

**Found by** a model, in making [the fix that left it](replay-runs-kernels-unconfined.md).

**How it shows.** Where the program cannot start itself, or the system confines no process, `replay` warns and runs a stranger's kernel inside the engine alone. `submit` and `estimate` always try the analyst's own kernel in that way.

**Cause.** Two promises meet there. A replay is confined by default, and an export replays wherever the program runs, which includes macOS and emulators.

**Fix.** Confinement guards against a compiler that makes unsafe machine code. So where the self-test's kernel gets no confined child, an export runs on the interpreter, which is plain Go and makes none. `--engine` still chooses a compiler. A job file is the user's own choice, and keeps a compiler, as an agent does: see [engine-is-not-patched](engine-is-not-patched.md).

`submit` and `estimate` now use the child too. It reports how long it had each shard, so the trips to it do not count as the shard's time.

**What was weighed.** Refusing would stop every replay on macOS. That system's own sandbox needs a machine to try it on.

**Cost.** On macOS and under emulators, a replay with no `--engine` can take 200 times as long, and says so as it starts. Elsewhere it starts one more child. A tester saw a sample of a shard that reads 60 MB timed at 85 ms, where it was 15. Inputs past the first 32 MiB cross the pipe for each shard. An agent reads them by the same code, but was not timed.

**Tests.** `TestAnExportIsCompiledOnlyIfConfinedOrAskedFor` and `TestASampleRunsInAConfinedProcess`, in `cmd/tidepool`.

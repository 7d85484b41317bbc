# A replay trusted what a faulty engine had recorded

**Found by** a tester of the engines, a model, as a lead.

**How it showed.** 0.4.0 computed a wrong export on [its faulty wazero](wazero-flips-copysign.md), and replayed it there with `--record`. Given that record, the mended program said MATCH, both with `--record` on wasmtime and with `--merge`. Without it, it said MISMATCH.

**Cause.** A record named only its contract. The default record's path named the engine, but not its release.

**Fix.** Each line names the engine and its release. A replay resumes only the lines of its own, so a second engine is a second opinion even with the same file. `--merge` takes the lines of any engine, but none that names no engine.

**Cost.** A replay that an earlier release began starts again, and its parts must be run again. Even those from wasmtime must, since nothing tells them apart.

**Test.** `TestWhatAnotherEngineRecordedIsRunAgain`.

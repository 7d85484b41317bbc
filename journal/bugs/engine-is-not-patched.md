# Releases link an engine with no patch

Open.

**Found by** the project's own earlier work.

**What was tried.** The Go module has only 48.0.0, and wasmtime's own releases and its advisories could not be reached. So no patch could be pinned, and it is not known whether 48.0.0 has a published flaw.
Two later tries found no newer Go module, of version 48, 49 or 50, and the first no wasmtime in conda-forge.
On 9 January 2027 the module proxy still listed only 48.0.0, and gave no version 49 or 50.
Two million fuzzed functions gave the same bits on it and on wazero. macOS and real Windows could not be tried.

**What changed.** `.ci/advisories` and `packaging/wasmtime check` passed when they could ask nobody. They now exit with 75. CI prints that the check was not made, and `packaging/release` builds nothing but a trial.

**Test.** `TestKnownBug_engine_is_not_patched` fails until a patch is pinned.

# A test failed wherever `wasm-opt` was on the PATH

**Found by** the project's own earlier work, as part of `tests-pass-by-their-seeds`.

**Cause.** Given `-O2`, clang runs any `wasm-opt` that it finds, so the modules that `TestCommittedModulesMatchTheirSources` built differed from the committed ones.

**Fix.** The `go:generate` lines pass `-Xclang -O2`, which gives the same bytes. `--no-wasm-opt` was tried first: with it, clang 19 exits with 0 and links nothing.

**Cost.** None.

**Test.** That test, with a stand-in `wasm-opt` that appends a byte: it failed before, and passes now.

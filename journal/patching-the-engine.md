# Patching the engine

We chose wasmtime 48 because it gets patches for two years. But we link it through its Go module, whose maintainer publishes no patch releases for such a version (wasmtime-go, issue 289).
Our check for a patch asked for a newer module of the same version, so it could never have fired.

| Way | Against |
|---|---|
| Follow the module's monthly version | It holds only each version's first release, so a fix would wait up to a month. A new compiler each month also splits the fleet's classes, and needs reading each time. |
| Build the library from source | Rust and three cross-linkers in every release build |
| Keep our own copy of the module | 200 MB of libraries in the repository for each patch |
| **Link wasmtime's own libraries, pinned by hash** | A plain `go build` still gets the first release |

The last needs no code. We already call the C API directly, patches keep it, and a folder in `CGO_LDFLAGS` is searched before the module's.

To learn what is really linked, I first meant to ask the running engine. Its C API has no such call, and compiled code records only the major version. So the check has the linker name the archive that it took.

The test serves a stand-in patch, which is the module's library under another number. I could not fetch a real one, so none is pinned yet. A later module could not be had either, so releases still link 48.0.0, and [it runs kernels only where the system confines it](bugs/engine-is-not-patched.md).

## The losers' code

The design is bee34c6, and the check that could never fire is in 9ee8d5f. The other ways are in no commit. Nothing here changes speed, so nothing was timed.

# Tests that need a flag

This weakness of the tests is open. A reviewer, a model, found it in reading their history.

**How it shows.** The coverage on solved sites needs `-solved-seeds`, and the large export `-large`.

**What was done.** `docs/releases.md` now has both as a step before a release. The large export passed on this release, in 148 s on three busy cores. Nothing enforces the step.

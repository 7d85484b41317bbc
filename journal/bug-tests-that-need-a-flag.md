# Tests that need a flag

This weakness of the tests is open. A reviewer, a model, found it in reading their history.

**How it shows.** The coverage on solved sites needs `-solved-seeds`, and the large export `-large`.

**A fix to try.** Run both before each release.
